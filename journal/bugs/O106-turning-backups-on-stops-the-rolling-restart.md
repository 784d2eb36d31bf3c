# O106: turning backups on stops the documented rolling restart at its first node

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/backups.md`: "restart the storage nodes one at a time". `docs/operations.md`: "with the wait below after each". **Needs:** an operator's step.
**Shows:** on nine storage nodes, `archive` is added and one node is restarted. Ten seconds later, `status --wait 60` begins, and fails: "no copy of group 1 is ready to archive it". The lag that pages as ArchiveBehind is then at 69 s (2 of 2). Only restarting more nodes of a degraded cluster can end it. **Control:** a restart without the new line.

## Cause
the writer begins to archive once any registration names an archive, and `problems` in `crates/ledgerline/src/status/archive.rs` counts that against health. A change of URL or key may do the same.

## Fix
None yet.

## Test
`checks/known-bugs/O106-turning-backups-on-stops-the-rolling-restart.py`, which is expected to fail.
