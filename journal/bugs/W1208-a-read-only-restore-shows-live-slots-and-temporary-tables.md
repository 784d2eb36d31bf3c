# W1208: a read-only restore shows slots as `reserved`, and the original's temporary tables

Found by a model testing the operator's tools.

## How it showed
**Promise:** P227, P214. **Needs:** plain use. **Shows:** 3 of 3. **Control:** a whole restore.

## Cause
`Transaction::cluster` (`engine/src/transaction/change_log.rs`) is `None` off the writer, so `Holders::decode` marks no slot lost. No writer ever drops the tables.

## Fix
None yet.

## Test
`checks/known-bugs/W1208-a-read-only-restore-shows-live-slots-and-temporary-tables.py`, which is expected to fail.
