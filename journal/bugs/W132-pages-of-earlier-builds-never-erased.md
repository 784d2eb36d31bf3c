# W132: free pages that an earlier build left unerased kept their room

## How it showed
A volume that [D7 or D8](D7-D8-free-pages-never-erased.md) had filled stayed full after an upgrade. Its free pages would have been
emptied by being used again, but every `INSERT` was refused.

## Cause
The writer erases only free pages that are under a mark, and earlier builds made no marks.

## Fix
The header of the map of free pages now always has its second cell, so one without it was written by an earlier build. The writer then takes
every free page of every region to have contents, one region for each erasure, and marks and erases them as any others. The header gains its
cell only when all regions are marked, so a successor that comes sooner begins again. As ever, only the bitmap says whether a page may be erased.

## Cost
Once for each older volume, a record of two bytes for each free page, and for up to 32,768 that were never used. Storage may then rewrite its segments once.
The bitmap of the first unused region is written too, so the volume's groups must reach the next multiple of 256 MB. Groups of the usual size do.
A volume of four groups of 1 MB grew to 276 groups, and its commits waited six seconds for that.

## Test
`what_a_build_without_marks_left_unerased_is_erased_wherever_the_writer_is_lost`, in `crates/engine/tests/engine/erasing.rs`.
