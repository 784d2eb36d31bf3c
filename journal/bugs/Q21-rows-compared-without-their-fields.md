# Q21: two aggregates of rows with other field names were taken for one

## How it showed

`jsonb_agg(ROW(amount)), jsonb_agg(t)` gave the keys of the first for both.

## Cause

Equal expressions are computed once, and two row expressions were equal if their values were.

## Fix

They must also have the same fields and the same type.

## Test

In `crates/server/tests/schedules/planning.txt`, which PostgreSQL plays too: "rows with other field names are
other expressions".
