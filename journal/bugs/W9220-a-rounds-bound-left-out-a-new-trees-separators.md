# W9220: a round's bound left out the separators of a tree that grows from one leaf

Found by a model that had not written the change, in [its try](../testing/overlapped-rounds.md). No batch passed its limit.

## How it showed
A temporary check compared each share's records with its bound. For 113 keys of 2,700 bytes in an empty tree, the share logged 354 kB where the bound allowed 328.

## Cause
The bound counted a split for each row at each level below the root, and so none where the root is a leaf. But such rows make new levels, whose separators can take as many bytes as the rows.
Batches stayed within their limit only because a round of more than half a batch is never proven to fit, which is a rule for speed.

## Fix
Each row counts as at least one split.

## Test
`the_bound_covers_the_separators_of_a_tree_that_grows_from_one_leaf` in `crates/engine/src/commit/fit.rs`. In `crates/engine/tests/engine/rounds.rs`,
`a_round_of_long_keys_stays_within_a_batch_however_high_its_tree` makes the worst rounds that we know.
