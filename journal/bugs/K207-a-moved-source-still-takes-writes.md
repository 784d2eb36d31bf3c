# A source that was moved through a login that is no superuser still takes writes to new tables, and to all after `GRANT CONNECT` if it was read-only before

Found by a model that tried the admitted bugs on real processes.

## How it showed
A moved source commits to a new table, and to an old one after `GRANT CONNECT`. Ledgerline has neither row. It needs: a login that is no superuser, and a client that begins `read write`.

## Cause
`install` in `import/guard.rs` covers only existing tables, and marks no source that was read-only. That is from earlier records, and was not traced again.

## Fix
The mark that keeps a source closed was left out if it had been read-only, because nothing removed the mark when it opened. The opening transaction drops it now, so every closed source has it.

An event trigger guards later tables. A login that may not make one revokes the owners' rights to write from their default privileges, and `--return` gives those back.
With a way back that second cure does harm: the subscriber writes as a table's owner, so next month's partition would stay empty on the source, and be lost with Ledgerline. So that case stays open, and [its script](../../checks/known-bugs/K207-a-moved-source-still-takes-writes.py) is expected to fail.

## Test
`a_moved_source_takes_no_write_to_a_later_table_even_if_it_was_read_only_before` in `crates/ledgerline/tests/cluster/replication/import_managed.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
