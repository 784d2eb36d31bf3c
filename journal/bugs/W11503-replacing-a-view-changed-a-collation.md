# W11503: replacing a view could change a collation

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
`CREATE OR REPLACE VIEW` took a column from a source of another collation, and a view over it then gave other rows.

## Cause
The old and the new columns were compared by name, type and modifier. [One value for a type](../a-type-with-its-modifier-and-collation.md) has the common cause.

## Fix
It gets `42P16` if the letters or the order would change. In a database whose locale is C no collation changes either, so there it is still accepted.
A recursive query had the same gap between its two terms, and now gets PostgreSQL's `42P21`.

## Test
`a_definition_keeps_its_collation_or_is_refused`, in `crates/ledgerline/tests/cluster/differential/collations.rs`.
The newest test was not run on the old code. The finder's script failed there, and passes now.
