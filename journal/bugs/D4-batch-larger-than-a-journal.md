# D4: a commit that fitted only some journals stopped the volume for good

## How it showed

With nine storage nodes and `journal_mb = 1`, one row of 1.4 MB cost a failover, and recovery then never ended.

## Cause

The engine sized its batches for journals of the usual size. The nodes with fewer segments could take this one, so recovery
kept it, and the others could never copy it. [V12](V12-kept-batch-that-cannot-be-copied.md) is recovery's part in this.

## Fix

The log tells the engine how large a batch may be: a quarter of the smallest journal, and at most 48 MB as before. Each bound
on a part of a batch is now a share of that (`engine/src/tree/shares.rs`), so new pages go ahead in smaller batches, and pages
are moved sooner. The batch that publishes a commit cannot be split, and has a few bytes for each page. A commit for which
those might take half a journal is refused with 54000 before it is ordered. With a journal of 1 MB that is one of 256 MB.

A batch can still be too large, if it was made before a node with a smaller journal was heard, or if several commits near
that limit meet in one round. That costs a failover, as it did, and recovery now cuts the batch.

## Cost

Nothing changes with journals of 192 MB or more. With smaller ones, a large commit takes more batches and moves more pages.

## Test

`on_small_journals_a_commit_is_split_or_else_refused_before_it_is_ordered`, in `crates/engine/tests/engine/batches.rs`, and
`a_commit_far_larger_than_the_journals_is_split_and_costs_no_failover`, in `crates/sim/tests/scenarios/bulk.rs`.
