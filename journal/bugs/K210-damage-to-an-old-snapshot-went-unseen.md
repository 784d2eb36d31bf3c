# K210: damage to an old snapshot's objects went unseen for ever

Found in 0.3.0 by a model that read the manual's admitted limits. It had no script.

## How it showed
Once a snapshot had passed the retention, only `backups --verify` read its objects. A clone's parent could rot with `status` healthy.

## Cause
The scrubber took its layers from the windows, and layers that are kept only for snapshots are in none. The survey, too, spoke only of windows.

## Fix
The scrubber reads kept layers. Each survey counts the snapshots that lack their record or a layer, or that need one which is noted as damaged, and `status` reports them until the objects are back or the snapshots are dropped.

## What is left
Any damage still goes unseen until the scrubber reaches it, which takes up to a day, and longer beyond 2 TB. To see it sooner means to read the archive more often, which a store bills for.

## Cost
A survey, every few minutes, lists the holds once more. If there are snapshots beyond the retention, it lists the layers again, and reads each one's record.

## Test
`the_survey_counts_an_old_snapshot_whose_object_is_lost_or_found_damaged` in `crates/archive/tests/archive/named.rs`.
It fails with the fix taken out.

## A second look
No fix is possible for the rest. An object that the store changes just after it was read lists as it did before, so only reading it again can tell. Any rate of reading leaves a time in which damage is unseen, and that time grows with the archive.
A restore checks every block, so unseen damage gives an error and never a wrong page. Nothing was changed.
