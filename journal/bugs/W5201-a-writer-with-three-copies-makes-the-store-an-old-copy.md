# W5201: a writer with three copies makes the store an old copy

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
The network split three to three, the replica claimed the next epoch, and the store was emptied. The old writer put its own epoch back.
Once the network was mended, both nodes refused the store as an old copy, and there was no writer. Before the fix of W3801 the store stayed empty, with no writer either.

## Cause
`handle_emptied_store` in `volume/src/leading/stewardship.rs` raises no number, and a claimant never puts a store back.

## Fix
None yet. The runbook says to stop every node, empty the store and rebuild the metadata.

## Test
`checks/known-bugs/W5201-a-writer-with-three-copies-makes-the-store-an-old-copy.py`, which is expected to fail.
