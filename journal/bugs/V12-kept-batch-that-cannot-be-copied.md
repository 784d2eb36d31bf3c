# V12: recovery waited for ever to copy a batch that nobody had acknowledged

## How it showed

One node had a larger journal than the others, and took a batch that they could not. The volume then stayed closed with six
nodes up, through a restart of all of them. The same happened if a batch lay on a node that the new holder reached and its
peers did not.

## Cause

Recovery keeps every batch that its reports show whole, and copies it to four segments before it opens. It gave such a cut
up only when the source stopped answering.

## Fix

If no short group gains a slice for five seconds, recovery fences afresh, and for two seconds takes no report from the nodes
that have the end of one short group (`protocol/src/recovery/stall.rs`). The rules for a cut are untouched: to them those nodes are
merely slow. If the other reports do not suffice, all are taken again and the copying goes on. Nothing is tried for a batch
that some node knows to be durable, or if fewer than four other voters answer.

So a batch that may have been acknowledged is never cut for being hard to copy. That includes one that only three reports
lack, since one of those disks may have been put back unseen (R9). The holder then [carries it from node to node](W161-holder-carries-a-kept-batch.md). Batches
are now [sized to fit every journal](D4-batch-larger-than-a-journal.md), so that journals do not bring this about.

## Cost

While the other reports do not suffice, no new copy is asked for during two seconds in seven. A batch that was never
acknowledged may be cut where a slow copy would have kept it.

## Test

`a_batch_that_does_not_get_copied_is_cut_if_the_other_reports_suffice` and
`a_batch_that_may_have_been_acknowledged_is_kept_however_long_it_takes_to_copy`, in `crates/protocol/tests/rules/recovering.rs`, and
`a_batch_on_a_node_that_its_peers_cannot_reach_does_not_keep_the_volume_closed`, in `crates/sim/tests/scenarios/recovery.rs`.
