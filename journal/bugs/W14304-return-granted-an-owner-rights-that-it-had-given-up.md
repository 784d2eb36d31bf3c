# W14304: `--return` granted an owner rights that it had given up

Found by a model testing the fixes of import.

## How it showed
The owner of an append-only ledger had revoked its own `UPDATE`, `DELETE` and `TRUNCATE` by default. After `--finish` and `--return` through a login without event triggers, that default was gone, and `DELETE` worked on a table that had been made in between. Release 0.3.0 kept it.

## Cause
[K207's fix](K207-a-moved-source-still-takes-writes.md) noted only which roles had `INSERT`, and the return granted them all four rights.

## Fix
The pause notes which of the four each role holds, and the return grants only those. If the note has been dropped, Ledgerline's copy of the default privileges stands in for it. If Ledgerline is gone too, nothing is granted, and the command names the roles.

A migration that revokes an owner's right on one table while the source is closed leaves no trace, since the right is absent then. By reading, the return gives that table the owner's defaults.

## Test
`a_return_gives_an_owner_only_the_rights_that_the_move_took` in `crates/ledgerline/tests/cluster/replication/import_managed.rs`, with the note and without. It was written with the fix, and was not run on the old code.
