# O9: `drain` and `remove` took an emptied store for an empty node

## How it showed
The metadata store was emptied while `remove` waited. It said that the node was empty, and stopped it, while the node
held all its segments.

## Cause
`segments_on` gave zero when the store had no volume.

## Fix
That is now an error, which ends the command, unless the store has the cluster's id and the node's registration, as in a
new cluster that has no volume yet.

## Test
`an_emptied_store_does_not_show_a_node_to_be_empty` in the simulator's `membership.rs`.
