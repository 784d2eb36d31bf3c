# W1502: a new authority and a later move split the backup

Found by a model that tested the mends of backups.

## How it showed
The cluster passes for its own copy, and begins a timeline. Nothing is lost, but `restore` needs `--volume`. It came with B6's fix.

## Cause
A node read its site once, at its start, while an authority changes without a restart. A term also kept the site with which it began.

## Fix
The site is read at each use (`log/src/site.rs`). The node that publishes notes each site that it sees beside the term, and a timeline is foreign only if all of those are.
So no failover is needed between the two changes. Beginning a new term instead was dropped: the node that begins it may not have the new authority yet.

## Cost
A small file is read in each round, and each term has one more put.

## Test
`keys_that_change_within_a_term_count_until_the_next` in `crates/archive/tests/archive/timelines.rs`, and W1501's test.
