# W1500: verify passed without a volume's first base

A model testing the fix of B8 found it.

## How it showed
A restored volume's first base was deleted. The nodes wrote another, the earlier moments were gone, and `backups --verify` passed.

## Cause
The log before that base was never archived. The note that says so excused any loss at the old end.

## Fix
It no longer excuses a group that cannot be given as of the recorded horizon. Ignoring the note altogether was dropped, since
a group's first slices may be skipped long after the horizon.

## Test
`the_first_base_of_a_volume_that_had_data_cannot_go_unreported` in `crates/archive/tests/archive/expiry.rs`.
