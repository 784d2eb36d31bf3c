# N152: `rebuild-metadata` dropped the warning that a volume is torn

## How it showed
A model that audited the journal found it admitted as a cost of W110. After `accept-tear`, `status` is to warn of half-applied transactions for good, but a rebuilt store gave no warning.

## Cause
The warning is read from the registrations, and a rebuild makes those anew.

## Fix
The disks have the history, in which the cut that accepted a tear is marked. The rebuild now copies the last such cut into every registration. Its digest is that of what the disks had then,
so it is no word for any further tear. A writer that puts an emptied store back already kept its registrations. A report of lost commits is made again by its disk.

The history keeps 1,000 cuts, so a rebuild that comes more failovers than that after the tear still drops the warning.

## Test
`a_rebuild_keeps_the_warning_of_a_torn_volume_and_gives_no_other_one`, in `crates/protocol/tests/rules/rebuilding.rs`.
