# D13: the log that an old snapshot held back was not folded when it ended

## How it showed
Under a long snapshot, updates of a table of 400 KB filled disks of 100 MB until writes were refused. The snapshot ended,
but the disks stayed full, and every `INSERT` gave `53100`.

## Cause
A layer was merged for the floor's sake only if its backlog exceeded its own bytes and those of all layers above it. The
backlog is a part of the records' plain size, so that held only if they compressed. With writes refused, nothing else
could cause a merge.

## Fix
Layers are merged once their backlog below the floor is a quarter of their bytes, or a thirty-second if the disk is short
of room.

## Cost
Somewhat more merging after a snapshot ends: up to four bytes are rewritten for each that is given back.

## Test
`a_history_that_does_not_compress_is_folded_away_when_its_snapshot_ends`, in `crates/storage/tests/node/hot_pages.rs`.
