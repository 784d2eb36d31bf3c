# Z8: `age(a, b)` is refused in a generated column or an index with `42P17`

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql.md, PostgreSQL's answer or `0A000`. **Needs:** plain use.
**Shows:** `GENERATED ALWAYS AS (age(ended, began)) STORED` gets `42P17`. So do an index on `slot::text` of a `time`, and one with `OVERLAPS` of plain timestamps and intervals (3 of 3). PostgreSQL accepts them. **Control:** `ended - began`.

## Cause
crates/value/src/builtin/time.rs marks both forms of `age` stable, though only that with one argument is, and all `overlaps` with an interval, though only those of `timestamptz` are. `Cast::volatility` does so for `time` to text and for integers to `regconfig`.

## Fix
All those are immutable. `age` of two `timestamptz` stays stable, though PostgreSQL calls it immutable: its result depends on the time zone, so an index on it would give wrong rows.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
