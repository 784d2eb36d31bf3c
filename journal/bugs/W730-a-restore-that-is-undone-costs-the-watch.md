# W730: a replica that has found the store old still doubts it when the right one is back (open)

## How it showed
Seed 778 fails `NoFalseAlarm` at 3269fc7b. Recovery asked for `vouch` because the store had restarted unseen, though the claimant had heard the last writer and
watched the store since. No commit was lost.

The wait is real, and has no limit. With that check switched off, db2 claimed at 11.5 s, and the volume opened at 37.0 s, after the simulator's operator had vouched. Further faults had kept a fourth copy away.
Ordinary faults alone do not bring it about: the store must have been put back to an old copy.

## Cause
This is the cost of [W578](W578-a-watch-forgets-what-storage-has-seen.md). It is not W502 or W506, since no write landed late, and no writer was heard during the claim.

| Time in seconds | What happened |
|---|---|
| 1.36 | Zone b was lost. With c4, which followed, four groups had three copies. |
| 4.37 | The store was put back to before the last failover. |
| 5.29 | db2 found it old. Each look from then on ended its watch (`Watch::break_off`, in `following.rs`), and only an answer to a later probe could begin it again. |
| 6.55 | The right store came back, which is a restart. The last probe that the writer answered had been sent about 1 ms before db2's last look at the old copy returned. |
| 6.61 | The writer was killed, before it had confirmed the store. Its new process rightly claimed in doubt, and was later paused. |
| 11.53 | db2 claimed, with no watch and on a store that nobody had confirmed, and so in doubt. |

The referee does not end a watch when a node finds the store old, so it allows db2 no doubt. The design does end it. The referee was left as it is, since the volume waits on a store that is current.

## The fix that was not kept
A look that finds the store old no longer ended the watch, and only a claim did. The run was then the same up to db2's claim, the volume opened at 12.3 s, and the seed passed.
So did the test of W578, in which a claim reads the old copy too. But if only a look reads it, the volume opens without acknowledged commits. That is worse than the wait.

A narrower fix would have to tell the right store from an old copy whose layout other nodes' recoveries have counted up. The replica may know the later layout only from storage nodes,
whose answers do not say whether it is a settled one. That was not tried. The wait loses nothing, and a fourth copy or `vouch` ends it.

## Cost
None.

## Test
These are in `crates/sim/tests/scenarios/watches.rs`.

- `three_copies_suffice_for_a_replica_that_has_seen_a_restore_undone` shows the wait, and is expected to fail. The volume is still closed after 120 s, in each of the six timings.
- `no_commit_is_lost_if_a_restore_is_undone_as_the_writer_is_lost` plays the same script in all six, and shows that `vouch` opens the volume with every commit.
- `three_copies_suffice_for_a_replica_that_has_heard_the_writer_since_it_found_the_store_old` lets the replica hear the writer once more, and passes.
- `old_metadata_is_refused_by_a_replica_that_found_it_old_only_in_a_look` fails with the fix that was not kept.

The seed still fails, so it is not in `seeds-that-failed.txt`.
