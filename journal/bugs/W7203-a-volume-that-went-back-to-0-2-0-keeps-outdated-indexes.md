# W7203: a volume that went back to 0.2.0 keeps outdated indexes

Found by a model testing the mends of outdated indexes and shown sequences.

## How it showed
This release made a volume, and 0.2.0 opened it and built an index on `make_timestamptz`. Back on this release, a search missed its row and a duplicate committed.

## Cause
Since the fix of W6504, the record in `catalog/src/doubts.rs` holds for good on a volume that this release made. Nothing keeps 0.2.0 from writing such a volume.

## Fix
A new volume has catalog version 10, which 0.2.0 refuses. The record is gone, and each index has its own version ([the gate](../upgrade-gate.md)). An index without one is checked, whatever the record said.

## Test
As for [W6200](W6200-an-old-node-misses-rows-of-a-rebuilt-index.md).
