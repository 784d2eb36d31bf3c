# W4601: two scenarios of the outside check assume that a volume keeps one group

Found by the outside check, on seed 268021554.

## How it showed
`replaced-nodes-return` found no spare node. `standbys-no-vote` reported `ack-without-quorum` and `dirty-read`.

## Cause
Both start with `--groups=1`, and take each node that has a segment for that group's voter. Since N115's fix such a volume gains empty groups, so all nine nodes count, as three further runs showed.
The four that were killed were then not four of the first group's voters: the next recovery lacked copies only of the second, empty group. The first group's own voters were not read from the record.

## Fix
None yet. The checker needs a way to learn which nodes vote in the group that has the rows. Until then neither scenario judges anything, and `make check-promises` fails.

## Test
Those two scenarios.
