# M110: a field is renamed under an uncommitted index, and the table can then be neither read nor written

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** docs/types.md: renaming "a field that an index or a check names" fails with `0A000`. **Needs:** a rare mixture.
**Shows:** one session has `CREATE INDEX ON t (((p).amount))` open. Another's `RENAME ATTRIBUTE` neither waits nor fails. Both commit, and reads and inserts give `42703` (3 of 3). If another field takes the name, queries miss rows instead (once). Triggers' conditions and `BEGIN ATOMIC` bodies break in the same way. **Control:** the index commits first.

## Cause
crates/catalog/src/conflicts.rs, `references`: taking a field is no mention of its type, so the new part claims nothing.

## Fix
Each stored text counts as a mention of every row type in its own object and in those that it uses. So a new index, check, trigger or body claims those types, and
it and the rename take turns. The claim is wider than the fields that the text takes, which costs only a wait between two changes to the schema.

## Test
`crates/sql/tests/schedules/fields_under_open_ddl.txt`.
