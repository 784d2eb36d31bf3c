# W4013: status denies that an empty folder ends the wait

Found by a model testing dumps and the runbook.

## How it showed
After a power cut with one dead disk, `status` says that an empty folder will not help, though it does, which steers the operator to `vouch`.
With two dead disks it is the runbook that misleads: empty folders do not end the wait, and `vouch` is needed though no machine stays off.

## Cause
`why_unwritable` in `ledgerline/src/status/diagnose.rs` has one remedy for every `DoubtfulDisks`.

## Fix
`status` says that an empty folder can be enough for one dead disk, and the runbook that several need `vouch`.

## Test
`status_offers_an_empty_folder_for_one_dead_disk_and_that_needs_no_word` in `crates/ledgerline/tests/cluster/vouch.rs`.
