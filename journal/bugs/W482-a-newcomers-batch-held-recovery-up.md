# W482: a newcomer's batch that could not be copied held recovery up for good

## How it showed
It was found by reading the fix for [W481](W481-a-commit-that-only-newcomers-could-show.md), and shown on recovery's rules alone. The layout is in doubt, and a newcomer has a batch
that nobody was told of and that the voters cannot take, as when their journals are too small. Recovery fenced afresh every five seconds, and made the same cut each time. Before W481 it opened.

## Cause
When a cut does not get copied, recovery for a while takes no report from the nodes that have the batch (`protocol/src/recovery/stall.rs`). It left out voters only, but a cut made in doubt is made of the newcomers' slices too.

## Fix
It leaves out every node whose slices would make that cut again. To the rules such a newcomer is just slow to reply, so its seat is not among the four that must be heard, and no acknowledged commit can be dropped.

## Cost
None. If fewer than four seats are left, recovery still waits for the batch to be copied, since it may have been acknowledged.

## Test
`a_newcomers_batch_that_does_not_get_copied_is_cut_if_the_other_reports_suffice`, in `crates/protocol/tests/rules/doubting.rs`. The test after it shows where the batch is kept.
