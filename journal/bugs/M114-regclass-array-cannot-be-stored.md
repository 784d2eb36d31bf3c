# M114: `'{a,b}'::regclass[]` in a view, a check or a bound body gives `42P01`

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use.
**Shows:** "relation "{a,b}" does not exist" (3 of 3). **Control:** `ARRAY['a', 'b']::regclass[]`.

## Cause
crates/catalog/src/mentions.rs, `Walk::visit`, ignores the cast's array bounds.

## Fix
The walk leaves an array alone. The binder stores it with qualified names, for every kind of `reg` type. Renaming what it names is refused. Dropping it is not, as in PostgreSQL, and the definition then fails.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
