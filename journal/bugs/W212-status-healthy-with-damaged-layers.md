# W212: `status` said healthy while nodes knew of damaged layers

## How it showed
Layer files were damaged on four of six storage nodes. Three had each logged over 230 groups that
parity could not mend when `status` said healthy. A fault test took that as leave to replace the
other two disks, as an operator would, and 44 groups lost their last sound copy.

## Cause
A damaged copy keeps its vote, so the writer counts it among the six. The repairs that a node was
waiting for reached only its log and a metric, and `status` reads neither.

## Fix
A storage node counts its segments that have a damaged layer: before it starts to listen, when it
finds one, and when a repair ends. Its own answer to `status` carries the count, and any count above
zero is a problem that names the node, so the cluster is degraded. Damage that nobody has read yet
is still unknown until a read or the scrubber finds it.

## Cost
`status --wait` now waits for these repairs, and fails if a layer has no sound copy anywhere. The
node's report has a new field, which is left out while it is zero.

## Test
`status_tells_of_damaged_layers_until_they_are_replaced` in `crates/ledgerline/tests/cluster/bad_disks.rs`.
