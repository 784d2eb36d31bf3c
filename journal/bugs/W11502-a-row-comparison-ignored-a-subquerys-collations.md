# W11502: a row comparison ignored a subquery's collations

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
`DELETE … WHERE (token, n) < (SELECT token, n …)` removed a row that PostgreSQL keeps, if only the subquery's column was collated C.

## Cause
The subquery's row type was made from its columns' types alone. [One value for a type](../a-type-with-its-modifier-and-collation.md) has the common cause.

## Fix
Its fields are made from each column's whole type.

## Test
`a_collation_is_carried_through_casts_routines_and_rows`, in `crates/ledgerline/tests/cluster/differential/collations.rs`, compares 1,500 generated queries with PostgreSQL.
The newest test was not run on the old code. The finder's script failed there, and passes now.
