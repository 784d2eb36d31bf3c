# F5: with old metadata, a volume that outgrows its groups stops every commit, with no error

Found by a model testing recovery and repair.

## How it showed
**Promise:** checks/PROMISES.md 57: old metadata "is refused, and stops no commit". docs/sql-differences.md: out of headroom, `INSERT` gets `53000`. **Needs:** an operator's step (the store is put back), and growth.
**Shows:** the store is put back to a copy from before a switchover, and inserts use up the headroom. Expected `53000`, with other commits going on. Got: the insert never answers, nor does another session's `DELETE` of one row (2 of 2). **Control:** the store is merely down: `53000`, and the `DELETE` commits.

## Cause
`crates/volume/src/leading.rs`, `store_is_away`, leaves out `old_metadata`, so `cannot_grow` is never set, while `recorder::record` never writes. It leaves out `metadata_lost` too.

## Fix
`NodeStatus::cannot_record` is the one verdict on the store, for the writer and for `status`. It counts an old copy, and a store that is emptied or has another id.

## Test
`a_volume_without_headroom_refuses_writes_when_the_store_is_old_or_another_clusters`, in `crates/sim/tests/scenarios/stewardship.rs`.
