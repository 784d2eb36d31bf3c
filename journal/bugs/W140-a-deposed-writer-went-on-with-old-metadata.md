# W140, W141, W142: holders, and a metadata store that has restarted

## How it showed
- **W140.** A writer was cut off together with three storage nodes. A replica took over, replaced the three and committed. The store was
  then put back to a copy from before, and the partition healed while all who knew better were away. The old writer made a fourth copy on a new
  node and had a lease again, without the later commits.
- **W141.** The writer, a zone and a node were lost, and the store held an election. A replica that had watched this began to recover, and
  was restarted before the fourth copy was made. Recovery then asked for `vouch`, though nothing had been put back.

## Cause
The fix of [V2](V2-old-metadata-opens-the-volume.md) doubted a restarted store only when an epoch was claimed. A writer that already held
one took any store that named it for current, and even confirmed it. A claimant, on the other hand, never confirmed what it had watched.

## Fix
One rule now holds for every holder (`volume/src/recorder.rs`). It confirms the store while its watch is unbroken, whether it has opened or not.
The watch lapses after ten seconds with neither a lease nor a look at the store. The holder then writes nothing, until storage gives it a lease or the store
proves not to have restarted. If the store has, and no lease comes within some three seconds, it leaves the epoch. The next claim is made in doubt,
and needs a fourth reply or `vouch`.

## Cost
A writer that has only three copies, and cannot reach the store for ten seconds in which that restarts or holds an election, no longer repairs by
itself. It waits for a fourth node to return, or for `vouch`. That costs a failover too, as it does a claimant that is kept from the store for as long.

## Test
`old_metadata_is_refused_by_a_writer_that_was_cut_off_with_the_replaced_nodes`,
`three_copies_suffice_for_a_new_process_if_a_claimant_has_watched_the_store_restart` and
`a_writer_keeps_its_epoch_through_a_long_loss_of_the_store_and_of_storage`, in `crates/sim/tests/scenarios/rollback.rs`.

## What remains
**W142.** If the writer, a zone and a node are lost, and that zone has etcd's leader and every replica, nobody watches the election. Recovery then
waits for `vouch`, where before V2's fix it did not. No commit is lost, and the fix stays because V2 lost some. With database nodes in all three zones, one
always watches. `three_copies_suffice_if_the_store_holds_an_election_as_every_database_node_is_lost` shows it, and is expected to fail.

Storage nodes could keep the watch instead, by reporting the incarnation that they saw within ten seconds of hearing a writer. That was not built.
A heartbeat does not say whether its sender has a lease, and a node that wakes from a pause reads old ones as new. Both would have to be mended
first, or the very nodes that were replaced would vouch for the old copy. Each storage node would also need the guard against
[a clock that stood still](W190-a-watch-that-had-seen-nothing.md), and the whole fleet would have to read the store whenever the writer is silent.

Two other cures were tried, and fail.

- **Not doubting an election.** With the store's restarts left out of the incarnation, W142's test passes. But ten other tests of `rollback.rs` fail, and in
  several the volume opens without acknowledged commits.
- **Asking etcd which of the two happened.** Three members of etcd 3.4 had their folders copied, and their leader was killed. After further writes, the other two were
  put back to the copies. The election and the restore showed the same cluster id, member id, term and revision, and the same lease. The Raft index was 30 and 32, and any election can add to it.
  Only the processes' start times differed. Those are on etcd's HTTP page of metrics, and not in its API. A cure by them would have to show that a majority
  of the members has run since the confirmation, and would do nothing for the embedded store or for members that did restart.
