# W11501: an implied cast dropped a domain's collation

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
A routine with parameters of a domain that is collated C compared them in the database's order, unless the caller wrote the casts.

## Cause
Only a written cast applied the domain's collation, and it did so even where PostgreSQL does not.

## Fix
Every cast goes through `collation_after_cast`. A domain that is collated C, or is over `name`, imposes that, unless the operand is itself a `COLLATE`. A domain with the default collation changes nothing.
A call takes its collation from the arguments that are written. With none that has one, each variable keeps its type's.

Answers change, so the upgrade checks each index that calls a user's function or casts to a domain. `verify` computes checks and generated columns again.

## Test
`a_collation_is_carried_through_casts_routines_and_rows`, in `crates/ledgerline/tests/cluster/differential/collations.rs`, compares 1,500 generated queries with PostgreSQL.
The newest test was not run on the old code. The finder's script failed there, and passes now.
