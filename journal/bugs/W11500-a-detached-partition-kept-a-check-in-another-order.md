# W11500: a detached partition kept a check in another order

Found by a model that compared the answers of SQL with PostgreSQL's.

## How it showed
After `DETACH PARTITION … CONCURRENTLY` from a table ranged by `code COLLATE "C"`, the table's own rows broke its check, and its dump restored empty.

## Cause
The bound was written out as SQL with the key's column, and without the key's collation or operator class.

## Fix
Each comparison names the key's collation. That includes a key whose column overrides the collation of its domain, where the bound's cast would have brought the domain's back.
A check that 0.3.0 left stays as it is. `verify` names it if a row breaks it.

## Test
`a_definition_keeps_its_collation_or_is_refused`, in `crates/ledgerline/tests/cluster/differential/collations.rs`. It crosses five declarations with four keys.
The newest test was not run on the old code. The finder's script failed there, and passes now.
