# W5200: a bound body gives a starred subquery no name

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
In a new `BEGIN ATOMIC` body, `to_jsonb` of a row with an unnamed `(SELECT * FROM fee)` has the key `?column?`. The plain query and PostgreSQL give `cents`.
The fix of W4800 took back this part of W3204's.

## Cause
`planner/src/bind/subquery.rs` gives a star no name in any stored SQL, and only `sql/src/ddl/view/mod.rs` writes such a star out.

## Fix
`pin`, which all SQL passes before it is stored, writes such a name out as the output's alias. A body that is already stored keeps its meaning.

## Test
The end of `crates/sql/tests/scripts/stored_stars.sql`.
