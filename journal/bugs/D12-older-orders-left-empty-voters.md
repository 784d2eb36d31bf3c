# D12: one bad bit in the orders turned an idle node's segments into empty voters

## How it showed
A node's last order had added segments, and its journal had been flushed empty. One bit of the newer orders file was
flipped. The node started from the older file, took 16 of its 36 groups back as empty segments, and deleted their layers.
The writer went on counting them as complete, and `status` said healthy.

## Cause
Only journal frames named the generation of the orders, and an idle node has none left to replay.

## Fix
The manifest, which is what lets frames go, names that generation too. A disk whose orders are older fails its check, as
it does when a frame shows the same.

## Cost
The manifest has a new field. Earlier manifests are read as before, but an earlier build refuses a folder that this one has used.

## Test
`orders_that_the_manifest_rests_on_cannot_be_lost_unnoticed`, in `crates/storage/tests/node/disks.rs`.
