# E6: large commits side by side overfilled a batch

## How it showed

The cache was full and the applier was held up for a moment, while 170 loads of 700 kB committed. All commits stopped
for 10 s, and the writer resigned.

## Cause

With a full cache, the leaves that loads log ahead were listed with the records for old pages, which must all be in a
round's last batch. The bound on what is in flight also saw those steps late, so twice its size got in.

## Fix

Such leaves have a list of their own, `Plan::prebuilt`, and go ahead in small batches as other new pages do. The weight
in flight is published with each step.

## Test

`loads_that_commit_side_by_side_on_a_full_cache_all_commit`, in `crates/engine/tests/engine/batches.rs`.
