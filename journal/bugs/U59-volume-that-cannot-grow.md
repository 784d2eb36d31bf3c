# U59: a volume that could not grow stopped every commit

## How it showed
While the metadata store was away, the volume grew until its recorded groups were full. The next insert hung. So did
every later commit, a `DELETE` too, and every read of their rows.

## Cause
A commit gets its pages after it is ordered, when it can no longer fail. One with a page beyond the recorded groups
waits for the store, and the log is ordered, so all later ones wait behind it.

## Fix
The writer treats this as it does a nearly full disk. If the headroom is gone and a write to the store has been
outstanding for a second, inserts and updates are refused with `53000` before they are ordered, and `status` says so. A
further quarter of the margin, or 2 GB at most, is recorded as a reserve for those that were already admitted.

A transaction that has buffered more than the reserve can still make all commits wait until the store is back. `status`
then says that they wait for the store.

## Cost
Groups are recorded a little earlier. Updates that would need no new page are refused too.

## Test
`a_volume_that_cannot_grow_refuses_inserts_and_goes_on_with_other_commits`, in
`crates/ledgerline/tests/cluster/health.rs`.
