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

Before that verdict, a commit waits for its groups by itself, before it is ordered. It has free pages promised to it ([W5202](W5202-a-commit-that-fits-in-free-pages-is-refused.md),
[W5203](W5203-large-commits-together-outrun-their-groups.md)), and is refused if the store is away, or after a minute. Small commits are counted too once the headroom is under 128 MB,
which is more than the log in flight. Counting them only when it was gone was tried first: four clients with commits of 40 kB used up a small reserve within one tick of the leader.

Rows may take half of the reserve. The roots of new trees, the catalog and the change log are counted too, and may take an eighth more, so that a `TRUNCATE` or `DELETE` outlasts the inserts.
Left uncounted, a loop of `CREATE TABLE` stopped all commits. What the applier takes for a commit is an estimate, so the rest is promised to nobody. That is 96 MB or more, unless the groups are very small.
Should the estimates of the commits in flight fall short by more, as when a run that was built ahead is spoiled, commits wait for the store, and `status` says so.

## Cost
Groups are recorded a little earlier. Updates that would need no new page are refused too.

## Test
`a_volume_that_cannot_grow_refuses_inserts_and_goes_on_with_other_commits`, in
`crates/ledgerline/tests/cluster/health.rs`, and
`a_volume_without_headroom_refuses_writes_when_the_store_is_away_and_not_when_it_is_slow`, in
`crates/sim/tests/scenarios/stewardship.rs`. `growth.rs` there has large and small commits that outrun the groups.
