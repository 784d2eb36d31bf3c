# W20: `rebuild-metadata --lost` knew a disk only by its address

## How it showed
It was found by reading, and then shown by a test. If a lost node's address in the configuration was not the one that the other disks
remembered, the rebuild said that "the node at" the old address was missing, and no `--lost` would satisfy it. If the address had passed to
another node, declaring that one lost condemned the first one's disk, under the wrong name, though nobody had said that it was gone.

## Cause
A disk knew its peers by id and address, and the operator names nodes. The two were joined by the configured address.

## Fix
An assignment now has its peers' names as well, and the rebuild goes by those. It also names the node whose disk it misses.
Disks that only an older build has written to are still matched by address.

## Cost
An assignment has one more field, of a few bytes for each peer.

## Test
`a_lost_disk_is_known_by_its_nodes_name_whoever_has_its_address_now`, in `crates/protocol/tests/rules/rebuilding.rs`.
