# W1503: an old `overrule-archive` lifts the veto again

Found by a model that tested the mends of backups.

## How it showed
A site is copied after that command and before its next commit. Put back while the archive is away, it opens without archived commits.

## Cause
`ArchiveEnd::unknown` named only the cut's LSN, opening logs no batch, and registrations keep the word.

## Fix
The word also names the epoch that waits for it. Any copy of the metadata that has the word has that epoch, so every later recovery claims a higher one.
Clearing the word after the cut would have missed a copy from just before. The epoch is stored in the timeline's place, as 0.2.0 would refuse a new field.
The word against a known end needs no change, since it is held against what the archive says each time.

## Cost
If the claimant dies between the word and its cut, the word must be given again.

## Test
`a_word_to_open_without_the_archive_is_not_good_for_a_later_recovery` in `crates/sim/tests/scenarios/archive_veto.rs`.
