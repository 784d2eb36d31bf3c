# V2: metadata from before a change of membership opened the volume

## How it showed
A zone and a node were paused and replaced, and commits went on. The metadata was then restored from before that. The three
replaced nodes returned, and the three that had seen the change answered a few seconds late. The volume opened without 50 of
51 acknowledged rows, and raised no alarm. No disk was old.

In another run a `switchover` claimed an epoch on a store that the writer had already called an old copy.

## Cause
A node that has seen a later layout than the claimant's withholds its report. But it acknowledged heartbeats, and the
claimant counted those, which gave a cut made from the three replaced nodes its fourth copy. The only other check used what
had answered before the claim, and a hand-over asked nobody.

## Fix
Every acknowledgment already names the assignment under which its node works. A recovering holder that sees one from an earlier
epoch, with a later layout than it claimed on, counts nothing of it. It gives the epoch up and reports old metadata, and so
claims no more. The check is the holder's, so it does not depend on a fence having arrived before the heartbeat.

A writer refuses to hand over while it knows the store to be old or emptied. Every claim is now also held against the claimant's
own map, and a successor asks storage before it claims.

That left a hole. A recovery changes the layout too, as when a node joins or moves, and so could count an old copy's version up
past the witnesses'. The next claimant then noticed nothing, and a witness that restarted joined in. So the first claim after a
cut notes the version that it found (`VolumeState::inherited_layout`), until the next cut. Acknowledgments, reports and a starting
node's own orders are held against that.

The last case was that only the three replaced nodes answer, with a new one as their fourth copy. They all agree with the old copy. What
they and the store say is just what they would say if the writer had died with a zone and a node, at the moment that the copy was made.
So no rule can refuse the one and open the other, unless it looks at what happened to the store in between. Two things do show that
(`volume/src/provenance.rs`).

- A store that is put back starts again. It has an *incarnation*: a random number for each start of the embedded store, and etcd's
  cluster id and Raft term. A writer that finds the volume's value current stores the incarnation under a key of its own.
- A node that has read the store at least every ten seconds since it last heard a writer would have seen it go back.

If the stored incarnation is not the present one, and the claimant has not kept such a watch, three replies of a group are not enough.
It takes a fourth or `vouch`. An ordinary failover after the loss of a zone and a node is as before, even if etcd loses its leader
with the zone, provided that some replica is left to watch. [W140 to W142](W140-a-deposed-writer-went-on-with-old-metadata.md) are about holders, and about having none.

**Keys that are written back** leave the store running. But nothing else writes the cluster's id a second time, so the version of that key is now part of the incarnation.
If the volume's key is written back alone, the layout's version shows it, which a writer now confirms under another key within half a second of each change.
If that key is written back too, the store gives it a new version, and the stored incarnation is tied to the version that the writer's own write had.

**Four replaced nodes** could still answer, because a writer with two copies replaced the rest unknown to them. Two that were replaced and two that
were away would do as well. So a change of seats now begins only once three of the group's voters have stored an assignment that shows the newcomers, or are known to be gone
(`holder/upkeep.rs`). Any four voters of an older layout then include one that refutes it. The copy may also be from during the repair, and name the newcomers.
So in doubt a voter counts towards the four only if its newcomer replies too, or is known to be gone. Whichever of the two holds each seat, four seats have then been heard.

### The strict rule: built, and undone
We also built the rule that a layout in doubt needs five replies, and ran the same scripts on both.

| Script | Four replies | Five |
|---|---|---|
| `killing_every_process_needs_no_operator_though_a_zone_stays_away` | Passes | **Waits for `vouch`** |
| `killing_processes_while_they_register_needs_no_operator_though_a_zone_stays_away` | Passes | **Waits for `vouch`** |
| `a_power_cut_needs_no_operator_with_one_dead_disk_and_needs_one_with_two` | Passes | **Waits for `vouch`** with one dead disk |

That cannot be mended in recovery. In one history zone a is lost, and the store and every database node restart. In the other, zones b and c are cut off and
replaced, commits follow, and the store is put back while zone a and the new nodes are off. The store and the four nodes give the same bytes in both. The rule above
keeps the second history from happening, and so needs no fifth reply.

## Cost
The volume's value has a new field during a recovery, and a report has one. The store has two new keys, and the writer makes two more small
reads twice a second, and three small writes after a change of the layout.

An operator is needed in one more case in which nothing was put back: a group has only three copies, the writer is lost, the store
restarts or holds an election, and either every database node has restarted or the store was out of reach for ten seconds.

A group that is left with fewer than three copies, which is more than a zone and a node, is no longer repaired onto nodes with new names alone. It waits until a third
returns, or a lost one is started on an empty folder. After an unseen restart of the store, just four voters wait for a fifth if the newcomer of one is silent.

## Test
`metadata_from_before_three_nodes_were_replaced_is_refused_though_its_witnesses_are_late`, in
`crates/sim/tests/scenarios/rollback.rs`, and `a_writer_stays_if_the_metadata_store_has_just_become_an_old_copy` in `handover.rs` beside it.
`old_metadata_is_refused_though_a_claimant_has_counted_its_layout_past_the_witnesses` shows the hole, and the test after it the last case.
Those named `three_copies_…` show the cost, and its bounds. The later cures have `old_metadata_is_refused_though_only_the_keys_were_put_back` and the two tests after it,
`old_metadata_is_refused_though_four_replaced_nodes_answer` and the test after it, and the last test of `crates/protocol/tests/rules/doubting.rs`.

## What remains
The volume can still open on old metadata that no answering node contradicts, in these cases.

- Three replaced nodes answer, and the restore leaves the incarnation as it was: the store's machine is put back with its memory, or [in rare cases](W241-an-etcd-snapshot-was-restored-unseen.md)
  etcd is restored from a snapshot. So does writing keys back, without the cluster's, from a copy that was made in the middle of a confirmation.
- The nodes are cut off and replaced, and the store is restored, all [while every clock stands still](W190-a-watch-that-had-seen-nothing.md), or within ten seconds in the few ways that the last section names.
- Disks are put back as well: [old ones](W230-an-old-disk-confirms-old-metadata.md), or those that were taken for gone when the group was repaired.

A copy from [just after a `vouch`](W480-a-vouch-came-back-with-a-copy.md) or from [during the repair](W481-a-commit-that-only-newcomers-could-show.md) is no longer a case of its own.
Nor is one from [before a writer had confirmed a new or rebuilt store](W530-a-copy-of-an-unconfirmed-store-was-trusted.md).
`old_metadata_is_refused_though_the_restore_left_the_incarnation_as_it_was` shows the first case above, and is expected to fail.

## The ten seconds
A replica was cut off with three nodes, which were replaced, and the store was put back before its watch had lapsed. It opened the volume without the later commits.
It sees just what it would if the store had been away for a few seconds while the writer, a zone and a node were lost. That must need no operator, so only the writer can help, by waiting.
A wait before the seating is not enough, since the replica can be cut off at its end. So the wait comes after it (`volume/src/holding/new_seats.rs`).

Once a change of voters is recorded, the holder reports no later batch of that group durable, nor any behind it, until one of three things is true.

- No three of the former voters can have missed it: four have stored an assignment that shows it, or are gone. An ordinary move ends its wait so.
- Every database node that is registered in the store has named the new map in a probe. Its watch then excuses no earlier layout.
- The store is [still current](W722-a-commit-was-released-after-the-store-went-back.md) ten and a half seconds later, so that a watch which missed the change has lapsed.

A successor cannot tell whether its predecessor was waiting. So it waits too, until it has itself known the voters for that long, and takes any three storage nodes that could share a group for former voters.
The change only delays acknowledgments. It adds no doubt about a store that has not gone back, and no format changes.

### The forms that were built
The times are from a fault to the next commit, in the simulator, with one group.

| Form | A zone and a node | And a replica | And the writer | What was wrong |
|---|---|---|---|---|
| No wait | 2.3 s | 2.3 s | 3.6 s | Commits are lost. |
| Always wait | 12.8 s | 12.8 s | 14.0 s | `after_a_zone_and_a_node_commits_resume_and_replicas_never_stop` fails its limit. |
| A watch of five seconds, and wait as long for a silent database node | 2.3 s | 7.8 s | 9.0 s | A store that is away for 4 s needs `vouch`, where 8 s did not. Two tests fail. |
| Wait for a silent database node | 2.3 s | 12.8 s | 14.0 s | A failover ends the wait, and commits are lost. |
| The same, and a successor waits too (kept) | 2.3 s | 12.8 s | 14.0 s | |

With the kept form every scenario passes within its limits, and so do seeds 0 to 999. So do 21 scenarios of the promise checker, on processes.
There, commits resumed 13.0 to 14.0 s after the loss of the writer, a zone and a node, in `zone-plus-one` and `zone-plus-one-moving`.

### Cost
After the loss of a zone and a node, commits wait 10.5 s longer if any registered database node is silent, as the zone's own usually is. The 4.9 s that `docs/performance.md` gives for that loss with the writer
thus becomes about 15.4 s, against a target of 15. That was not measured again. A failover can wait as long if three storage nodes in two or more zones are silent, and the seats or the successor's process are under ten seconds old.
Each change of voters lists the database nodes, and holds commits until four former voters have stored it or the replicas have probed. `status` and the writer's log name this wait.

### Tests
`old_metadata_is_refused_by_a_replica_that_was_cut_off_for_under_ten_seconds` in `rollback.rs` was expected to fail, and passes. In `watches.rs`,
`old_metadata_is_refused_by_a_replica_that_was_cut_off_just_before_the_seating` and the test after it lose commits without the wait, and `a_failover_waits_for_no_watch_if_the_seats_are_old` bounds the cost.

The two tests of [W576](W576-a-look-counted-from-its-answer.md) need a commit within twelve seconds of a look, which is just what the wait forbids. Their script now deletes the absent node's registration, so that nobody waits for it.
Their times and assertions are as before, and both still fail if a look counts from its answer.
Two more keep the registration, as the first script did, and put the store back as soon as the commit is made. They too fail if a look counts from its answer.

### What it leaves
Each needs the restore within the same ten seconds. `old_metadata_is_refused_by_a_replica_that_was_removed_as_it_was_cut_off` in `new_seats.rs` shows the removed database node, and is expected to fail. The rest were reasoned, and not run.

- The writer knows database nodes by their registered names. It does not wait for one that has been removed, or has yet to register, or whose name another process now has. A storage node that is removed counts as gone.
  So emptying the store ends the wait too: in a script, the writer put it back and committed two seconds later.
- A watch leaves out the seats of an unfinished recovery. If they are over ten seconds old when the cut is recorded, only the replica's map speaks against an older copy, and another claimant can count that copy up past it.
- A successor [shows the commits that its predecessor withheld](W723-a-successor-shows-a-withheld-commit.md).
