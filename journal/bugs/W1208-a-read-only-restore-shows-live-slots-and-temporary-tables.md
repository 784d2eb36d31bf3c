# W1208: a read-only restore shows slots as `reserved`, and the original's temporary tables

Found by a model testing the operator's tools.

## How it showed
**Promise:** P227, P214. **Needs:** plain use. **Shows:** 3 of 3. **Control:** a whole restore.

## Cause
`Transaction::cluster` (`engine/src/transaction/change_log.rs`) is `None` off the writer, so `Holders::decode` marked no slot lost. No writer ever drops the tables.

## Fix
A node that serves an archive shows every slot as lost, and leaves the temporary objects out of its catalog.
If a permanent object depends on one, as a column on a temporary type does, they are all listed as another session's, since only a writer can drop what depends on them.

## Test
`a_read_only_restore_shows_the_originals_slots_as_lost` in `crates/ledgerline/tests/cluster/restored.rs`, and
`a_node_that_serves_an_archive_lists_no_temporary_object` in `crates/server/tests/server/dumps.rs`.
