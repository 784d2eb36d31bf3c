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

One case cannot be refused: only the replaced nodes answer, with a new one as their fourth copy. They all agree with the old copy.

## Cost
The volume's value has a new field during a recovery, and a report has one.

## Test
`metadata_from_before_three_nodes_were_replaced_is_refused_though_its_witnesses_are_late`, in
`crates/sim/tests/scenarios/rollback.rs`, and `a_writer_stays_if_the_metadata_store_has_just_become_an_old_copy` in `handover.rs` beside it.
`old_metadata_is_refused_though_a_claimant_has_counted_its_layout_past_the_witnesses` shows the hole. The test after it shows the case
that remains, and is expected to fail.
