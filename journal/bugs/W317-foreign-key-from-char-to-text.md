# W317: a foreign key from `"char"` to `text` had the wrong code

## How it showed
It failed with `42804`, though PostgreSQL accepts it.

## Cause
`"char"` is in another category than `text`, and only pairs within one were known to be valid.

## Fix
It is refused with `0A000`, as `docs/sql.md` says.

## Cost
None.

## Test
The schedule "a foreign key from "char" to text…" in `crates/server/tests/schedules/migrations.txt`.
