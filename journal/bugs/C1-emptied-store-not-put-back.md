# C1 and N4: an emptied metadata store was not put back, or only in part

## How it showed
**C1.** A writer that had only just made the volume could never put an emptied store back. It logged "this node
never read the cluster's id". On a busy machine this failed
`health::the_writer_puts_an_emptied_store_back_and_every_node_can_then_restart` now and then.

**N4.** If the writer died between the last two writes of the restore, a replica took over and all looked well. But
no storage node could start again: each said that its folder belonged to another cluster.

## Cause
The cluster's id was kept only under a key of its own. A database node learnt it from a poll each second, and the
first poll could come before any storage node had drawn it. The restore writes that key last, so that nobody makes a
new volume in a store that is half filled, and nobody but the old writer would ever write it.

## Fix
The volume's value holds a copy of the id, which the claim puts there. So every holder has it from its first moment.
Once the volume's value is back, the restore can be finished by anybody: database nodes and starting storage nodes read
the id through `meta::cluster_id`, which writes a missing key from that copy. An empty storage node that starts at that
moment therefore no longer draws a new id either.

A writer that dies before it has written the volume's value leaves a store with some registrations and no volume.
That is the same as dying before it began: no volume is made, and `rebuild-metadata` puts it right.

## Cost
The volume's value has a new field, which builds from before this one refuse. A claim makes one more read.

## Test
In `crates/sim/tests/scenarios/stewardship.rs`, `a_writer_that_has_only_just_made_the_volume_puts_an_emptied_store_back`
shows C1. `a_writer_may_die_at_any_write_that_puts_the_store_back` shows N4: it kills every database node at each of the
restore's eight writes in turn, and then demands that every storage node can restart.
