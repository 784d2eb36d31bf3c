# V13: `rebuild-metadata` overlooked the only current disk

## How it showed
A zone and a node were away, the node was replaced, and commits went on. Then the metadata and the three other old
voters were lost, and the replacement's disk was not mounted during the rebuild. The rebuild succeeded on the three
disks that had been away. After a truthful `vouch`, 50 of 51 rows were gone.

## Cause
The rebuild missed only disks that some witness named. But any node can take a seat while the witnesses are away.
For the same reason it was wrong to count lost disks group by group: had the replacement been declared lost, the
witnesses would still have shown only three lost voters.

## Fix
Every configured storage node must testify or be declared lost. A disk that has no assignment, and that nobody names,
does not testify: it may be the empty folder under a disk that is not mounted.

The lost nodes are counted as if they all had seats in one group, at most two in a zone (R8). Three are what P1 covers,
and then some witness has each commit. Four could have committed alone, and nothing on the other disks can show that
they did not. The rebuild then refuses, unless an operator vouches with `--stopped-together`.

## Cost
A fleet that has lost more than a zone and a node now needs that option, even if no group seems to lack more than three
disks. A configured node that never started must be declared lost, or taken out of the configuration. A node that is
not in the configuration, and that no disk names, still cannot be missed.

## Test
`a_node_that_no_disk_names_is_missed_all_the_same` and `lost_nodes_that_could_have_committed_alone_need_an_operators_word`,
in `crates/protocol/tests/rules/rebuilding.rs`.
