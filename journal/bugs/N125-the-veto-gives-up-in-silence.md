# N125: the archive's veto gave up in silence

A model reading the project's records found it.

## How it showed
A site was put back while the store answered 503. After 10 s it opened with 1 of 101 archived rows.

## Cause
The wait was bounded even when nothing else could show that the disks were current.

## Fix
Unless running processes or local marks show that, recovery waits for the store or for `overrule-archive`. A later
claimant waits likewise, so it need not inherit a veto. This costs availability after a power cut.
[The design](../archive-terms.md) has the costs, and what was dropped.

## Test
`an_archive_that_is_long_away_after_a_power_cut_still_has_its_say` in `crates/sim/tests/scenarios/archive_veto.rs`.
