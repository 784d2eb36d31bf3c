# O7: `remove` stopped whichever node had the dead one's address

## How it showed
A dead replica was replaced by one of another name at the same address, which became the writer. `remove` of the dead
one stopped it.

## Cause
The call to stop was sent to an address, and named nobody.

## Fix
The call names the node, and any other refuses it.

## Cost
A tool and a node from before and after this change do not understand each other's call, so such a node has to be
stopped by hand.

## Test
`removing_a_dead_node_does_not_stop_the_one_that_has_its_address` in the cluster suite's `slips.rs`.
