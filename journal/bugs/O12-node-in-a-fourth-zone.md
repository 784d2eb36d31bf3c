# O12: a node in a fourth zone was ignored, and could not be removed

## How it showed
A storage node with a mistyped zone never got a segment, while `status` said HEALTHY. Once it was stopped, `remove`
wanted two other nodes in its zone. Two `remove`s at once in a zone of three both passed that check, and waited for
ever.

## Cause
The holder skipped such a node without a word. The check for room was made even for an empty node, and only before the
drain was recorded, from what the writer knew.

## Fix
A storage node refuses to start in a zone that the volume lacks. An empty node needs no room. The check reads the drains
from the metadata store, and is made again once this one is recorded; if it then fails, the drain is withdrawn.

## Test
`a_storage_node_in_a_fourth_zone_does_not_start` and `two_drains_do_not_count_on_each_other_for_room` in the cluster
suite's `slips.rs`.
