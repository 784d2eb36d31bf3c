# N118: A PostgreSQL subscriber is stuck for good if the writer fails as a first copy ends

Found by a model reading the project's records.

## How it showed
A PostgreSQL subscriber is stuck for good if the writer fails as a first copy ends. The slot's drop commits, its reply is lost, and PostgreSQL asks for that slot for ever. The remedy is to copy everything again.
Recorded: `journal/outside-checks.md` (seed 965425820), `docs/replication.md`.

## Cause
PostgreSQL 15 drops a copy's slot inside the transaction that records the copy's end. Without the reply it rolls back, and its next worker starts that slot's stream again.
A PostgreSQL source has the same fault, but does not promise to outlive a failover.

## Fix
`DROP_REPLICATION_SLOT` of a slot with such a name only hides it (`replication/lingering.rs`). It keeps its changes, across failovers too, and `START_REPLICATION` brings it back.
It ends when the client that dropped it sends Terminate, which PostgreSQL does after its commit. It also ends after an hour under one writer, at the bound, or when its name or its place is needed.

Making the slot anew on demand was dropped: the subscription's own slot moves on meanwhile, so the changes may be trimmed.
The outside checker no longer makes a stuck subscription again, so it would fail on this hang.

**Cost.** After a lost connection, up to an hour of changes is kept for a slot that no view lists.

## Test
`a_first_copy_that_never_heard_of_its_slots_drop_goes_on_after_a_failover`, and the two tests after it, in `crates/server/tests/server/slot_lifetimes.rs`.
