# K101: a join of 62 tables of ten rows does not end in 20 s

Found by a model testing the project's checks and outside suites.

## How it showed
**Promise:** README: "A statement gives an answer that PostgreSQL's manual allows, or an error". **Needs:** plain use.
**Shows:** a chain of joins by primary key, with one key given, in one of the first eight orders tried (1 of 1, and on 0.1.0 too). 28 queries of sqllogictest's `select5` take over 3 s. **Control:** 30 tables.

## Cause
`order_joins` in `crates/planner/src/plan/join.rs` looked for the next table among the first 24 that were left. If none of those had a condition, it made a cross join.

## Fix
The candidates now include later tables that a condition links to those already placed, and, for the first place, those with conditions of their own.

## Test
`a_long_chain_is_followed_from_its_known_key_whatever_the_order_of_from`, in `crates/planner/tests/planner/joins.rs`.
