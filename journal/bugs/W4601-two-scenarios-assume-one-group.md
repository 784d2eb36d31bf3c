# W4601: two scenarios of the outside check assume that a volume keeps one group

Found by the outside check, on seed 268021554.

## How it showed
`replaced-nodes-return` found no spare node. `standbys-no-vote` reported `ack-without-quorum` and `dirty-read`.

## Cause
Both start with `--groups=1`, and took each node that has a segment for that group's voter. Since N115's fix such a volume gains empty groups, so all nine nodes counted.
The four that were killed were then not four of the first group's voters.

## Fix
The checker was wrong. `standbys-no-vote` reads the first group's voters with `inspect`, and requires six. With four of those killed, nothing commits and nothing opens.
`replaced-nodes-return` makes its volume on six nodes, copies the metadata while that has one group, and only then adds the other nodes.
With three groups in the copy, its four returning nodes could have opened nothing whatever the rule, and the scenario would have passed for no reason.

## Test
Those two scenarios.
