# W9271: a standby of a standby is promoted beside the writer

## How it showed
C followed B, which followed A. That also comes about unasked: with two standbys, a move to one leaves the other following the old region. `promote` on C succeeded, and A and C both took commits.
A planned move from A to B later stopped A, and then B too, which found C's claim.

## Cause
A claim goes to the source's archive, and only a volume that takes commits looks for one. The standby did not note that its source took none.

## Fix
The standby notes from the source's record that the source follows, and then makes no claim without `--force`. It also reads that record at the restore, as an idle source may never write it again.
So a standby that is made from a stopped region's archive now knows of the stop too.

A standby that is behind judges by what it has applied, so it could still claim a source that had just become a standby. That claim then stopped the source at its next promotion.
So a promotion now records the claims that it finds as answered, except those whose makers have been forced to write.

## Test
`a_standby_of_a_standby_makes_no_claim_until_its_source_takes_commits`, in `crates/ledgerline/tests/cluster/regions.rs`, and
`a_claim_that_was_made_on_a_standby_does_not_stop_it_once_it_is_promoted`, in `crates/sim/tests/regions/main.rs`.
