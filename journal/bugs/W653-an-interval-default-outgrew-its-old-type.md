# W653: an interval's default was not fitted to its column

## How it showed
After a column `interval year DEFAULT '14 mon'` was changed to plain `interval`, new rows got a year and two months. PostgreSQL 15 goes on giving one year.

## Cause
PostgreSQL fits an interval's literal to the column as it reads it, unlike the literals of other types. Here it was stored whole, and fitted at each insert.

## Fix
The literal is fitted before it is stored. A default that an earlier build stored stays as it is.

## Test
`crates/server/tests/scripts/interval_defaults.sql` has PostgreSQL 15's output, which the old code does not give.
