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
It takes a fourth, a seal or `vouch`. An ordinary failover after the loss of a zone and a node is as before, even if etcd loses its leader
with the zone, provided that some replica is left to watch. [W140 to W142](W140-a-deposed-writer-went-on-with-old-metadata.md) are about holders, and about having none.

## Cost
The volume's value has a new field during a recovery, and a report has one. The store has a new key, and the writer makes one more small
read of it twice a second.

An operator is needed in one more case in which nothing was put back: a group has only three copies, the writer is lost, the store
restarts or holds an election, and either every database node has restarted or the store was out of reach for ten seconds.

## Test
`metadata_from_before_three_nodes_were_replaced_is_refused_though_its_witnesses_are_late`, in
`crates/sim/tests/scenarios/rollback.rs`, and `a_writer_stays_if_the_metadata_store_has_just_become_an_old_copy` in `handover.rs` beside it.
`old_metadata_is_refused_though_a_claimant_has_counted_its_layout_past_the_witnesses` shows the hole, and the test after it the last case.
Those named `three_copies_…` show the cost, and its bounds.

## What remains
The volume can still open on old metadata that no answering node contradicts, in these cases.

- Four replaced nodes of a group answer. That reads the same as the loss of a zone and the writer with a restart of the store. To refuse
  it, recovery would have to wait for five or six copies whenever everything is restarted, so that a cluster could not start by itself
  while a zone is out. `old_metadata_is_refused_though_four_replaced_nodes_answer` shows it, and is expected to fail.
  That is a choice. Only with all six replaced is there nobody whom a rule could wait for.
- The restore leaves the incarnation as it was: only keys are written back, the store's machine is put back with its memory, or an etcd
  is restored with the same id and comes to the same term.
- The copy is from before any writer of this build confirmed the store, or was made under a seal or a `vouch` for the same three nodes.
- The nodes are cut off and replaced, and the store is restored, all within ten seconds by some database node's clock ([W192](W190-a-watch-that-had-seen-nothing.md)).
