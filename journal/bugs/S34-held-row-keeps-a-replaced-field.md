# S34: a routine that runs beside a migration stores a dropped field's value in the field that took its name

Found by a model testing types and definitions.

## How it showed
**Promise:** docs/sql-differences.md gives `40001` for a held row after a column "was added while another was dropped or gave up its name". docs/types.md: "A routine that alters a type cannot store a nested value that it read before (`42804`)". **Needs:** a rare mixture.
**Shows:** a migration replaces the last field of `price`, `amount numeric(10,2)` in euros, by `amount numeric(12,0)` in cents: it adds, fills, drops and renames. A routine that had read a `bill` before then inserts its `total`. PostgreSQL stores no amount. Ledgerline stores 12.34 cents for 1234, in a field that allows no decimals (2 of 2, in another session and in the migration's own). **Control:** the new field keeps its own name, and the insert gets `42804`.

## Cause
crates/sql/src/routine/row_types.rs, `same_field`, compares columns' ids and modifiers only at the top level. The last guard, `has_fields_of` in crates/value/src/nesting.rs, compares only the fields' count and types.

## Fix
The equality of named row types now compares their columns' ids, at every depth. So each place that tells two versions of a type apart sees a replaced field as it
sees a renamed one. Mending only `same_field` would have left a variable of type `record`.

That left the value's text and JSON, which showed the field that it had. So the binder refuses such a value where it is read from its variable, whatever it is read for
(`planner/src/bind/held_rows.rs`). Only its other fields can be selected. Converting it would give null, as in PostgreSQL, but a routine would then store a bill without its amount.

## Test
`crates/sql/tests/schedules/replaced_fields.txt`.
