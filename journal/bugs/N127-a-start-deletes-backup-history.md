# N127: A start deletes backup history

Found by a model reading the project's records.

## How it showed
A start deletes backup history. The retention runs on while a cluster is stopped. Starting it after longer than that expires all but its last moment, with no question asked, just when an operator may want an earlier one.
Recorded: `docs/backups.md`, "What can be restored"; `horizon` in `crates/archive/src/collect.rs`. Cure: none but "restore first, or raise `archive_retention`".

## Cause
`Catalog::horizon` took the retention off the present time.

## Fix
A leader whose manifest comes over 10 s after the last has a *pause* recorded before it (`archive/src/pause.rs`), and expiry passes over pauses.
That covers the kin: only the database nodes are stopped, every process is frozen, or the store is away. It needs nothing from the last run, so a
stop under 0.2.0 counts too. Judging by the time between collections was dropped, as those are minutes apart and move between nodes.

## Cost
One listing for each collection. The archive gains `pauses`, and an order gains a field; 0.2.0 ignores both, so a node of that release expires as before.

## Test
The three scenarios of `crates/sim/tests/scenarios/archive_expiry.rs`.
