# W11204: an old region whose metadata was rebuilt writes beside its successor

## How it showed
A model testing standby regions lost the old region's metadata store in the disaster too, and ran `rebuild-metadata`. The region opened as a writer, and acknowledged a dozen or two commits before it stopped. It could then not rejoin.

## Cause
Recovery looked for claims only in the timeline that the metadata named. Rebuilt metadata names none, and that was taken to mean that there were no claims.

## Fix
Recovery lists the cluster's timelines in the archive, and reads the claims of its own and of every earlier one. That also covers metadata that is an old copy, and a volume that began a new timeline after it was claimed.

## Test
`an_old_region_whose_metadata_was_rebuilt_takes_no_commit`, in `crates/ledgerline/tests/cluster/regions.rs`. Each test of `crates/archive/tests/archive/handovers.rs` also lists the claims with no recorded timeline.
