# E4: one transaction over many small tables stopped all commits

## How it showed

A transaction put 7 kB into each of 10,000 trees of one page. All commits stopped, for 10 s with the default journal and
for good with a larger one. `status` blamed the storage nodes.

## Cause

Once a batch is full, pages are moved and not changed in place, since new pages can go ahead in other batches. A root
cannot move, so roots were exempt, and their records made a batch of 72 MB. Nothing checked a batch's size, and the link
dropped the message in silence.

## Fix

Once the batch is full, a root gives its cells to new pages below it, and its own record is a pointer or two. Small
changes stay in place, as does a root with one child, so that this cannot deepen a tree again and again.

The applier checks each last batch's size, and that it has one record for a page, before it ships it. If that fails, the
writer stops at once and says why. The link logs an error for a message that is too large.

The last batch still has some ten bytes for each page that the round makes or frees. By arithmetic, the check can thus
fail only if commits of over ten gigabytes in all meet in one round.

## Cost

A small tree that such a transaction fills has one page and one level more. The applier sorts the page numbers of each
batch.

## Test

`a_transaction_that_fills_the_roots_of_thousands_of_trees_commits`, in `crates/engine/tests/engine/batches.rs`, and
`a_batch_that_no_message_carries_or_that_repeats_a_page_is_refused`, in `crates/engine/src/commit/applier.rs`.
