# W1208: a read-only restore shows slots as `reserved`, and the original's temporary tables

Found by a model testing the operator's tools.

## How it showed
**Promise:** P227, P214. **Needs:** plain use. **Shows:** 3 of 3. **Control:** a whole restore.

## Cause
`Transaction::cluster` (`engine/src/transaction/change_log.rs`) is `None` off the writer, so `Holders::decode` marked no slot lost. No writer ever drops the tables.

## Fix
In part: a node that serves an archive shows every slot as lost. The temporary tables are still listed, as another session's. Leaving them out as the catalog is loaded
would leave dangling the permanent objects that depend on them, which only a writer can drop.

## Test
`a_read_only_restore_shows_the_originals_slots_as_lost` in `crates/ledgerline/tests/cluster/restored.rs`. For the tables,
`checks/known-bugs/W1208-a-read-only-restore-shows-live-slots-and-temporary-tables.py`, which is expected to fail.
