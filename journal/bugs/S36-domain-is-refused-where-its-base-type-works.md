# S36: a domain is refused in three places that take its base type, and one of them fails every write of the table

Found by a model testing types and definitions.

## How it showed
**Promise:** the types' promise; the SQL promise. **Needs:** plain use.
**Shows:** `tsvector_update_trigger` on a domain over `text` is created, and then inserts get `42804`. So does a domain over `integer` as a subscript of `jsonb`. `CREATE AGGREGATE total(a_domain)(sfunc = int4pl, stype = int)` gets `42P13`, as does one over `varchar` with a `text` state. All work in PostgreSQL (2 of 2). **Control:** the base types.

## Cause
these compare types without `base()`: `update_tsvector` in crates/sql/src/routine/built_in.rs, `json_subscript` in crates/planner/src/bind/expr.rs, `subscript_for` in crates/sql/src/routine/assign.rs, and `user_aggregate` in crates/planner/src/bind/user_aggregate.rs.

## Fix
Each of them takes the base type.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
