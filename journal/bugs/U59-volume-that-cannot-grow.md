# U59: a volume that could not grow stopped every commit

## How it showed
While the metadata store was away, the volume grew until its recorded groups were full. The next insert hung. So did
every later commit, a `DELETE` too, and every read of their rows.

## Cause
A commit gets its pages after it is ordered, when it can no longer fail. One with a page beyond the recorded groups
waits for the store, and the log is ordered, so all later ones wait behind it.

## Fix
The writer treats this as it does a nearly full disk. If the headroom is gone and the writer has found the store
unreachable or refusing writes, inserts and updates are refused with `53000` before they are ordered, and `status` says so. A
further quarter of the margin, or 2 GB at most, is recorded as a reserve for those that were already admitted.

The first form of this fix refused as soon as one write to the store had taken a second. A new volume of small groups
has no headroom at first, so one slow fsync or an election in the store could fail a load that would otherwise have waited
a moment. The writer now goes by the same verdict as `status` does, which takes about three seconds.

A large commit whose rows exceed the recorded groups asks the volume to grow, and waits for that before it orders
anything. It is refused if the store is away, or after a minute. The wait counts only its own rows.

Large commits that fit only one at a time can still make all commits wait until the store is back, and so can
a load that uses up the reserve of a volume with very small groups before the verdict. `status` then says that they wait
for the store.

## Cost
Groups are recorded a little earlier. Updates that would need no new page are refused too.

## Test
`a_volume_that_cannot_grow_refuses_inserts_and_goes_on_with_other_commits`, in
`crates/ledgerline/tests/cluster/health.rs`, and
`a_volume_without_headroom_refuses_writes_when_the_store_is_away_and_not_when_it_is_slow`, in
`crates/sim/tests/scenarios/stewardship.rs`. In `bulk.rs` there, `a_transaction_beyond_the_reserve_holds_no_other_commit_up_while_the_store_is_down`
shows the wait, and `small_commits_that_outrun_the_reserve_are_refused_while_the_store_is_down` is expected to fail.
