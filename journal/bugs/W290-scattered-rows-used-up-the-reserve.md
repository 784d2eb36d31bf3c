# W290: a few scattered rows could use up storage's reserve

## How it showed
With 1 MB of room above a reserve of 4 MB, and batches of 256 kB, a load spilled 3,000 short rows, each to another leaf. The spill was let in, and left
nothing of the reserve. So did a commit of 3,000 blind writes, as the entries of an index are. Both were seen on the volume in memory. With the
default journal the reserve is far larger, and only a very large spill could have got through it.

## Cause
Both were held against the room by the bytes of their rows. But the applier splits leaves, and once a lane has its share of a batch it moves each further
leaf to a new page, which logs all of it. Only the leaves that a commit had read were counted for that.

## Fix
A spill counts a page for each leaf that its rows go to. A commit whose writes exceed a lane's share no longer relies on writing blind. Its leaves are
then fetched or staged, and counted, like any others.

## Cost
A load of scattered keys is refused up to about 20 MB sooner. A commit of over a tenth of a batch (4.8 MB by default) reads the leaves that it
used to write blind, as one of over 16,384 rows already did. Commits that exceed the share only together are [W291 and W292](W291-W292-commits-overran-a-batch-together.md).

## Test
`a_load_of_scattered_keys_stops_at_the_reserve_though_its_rows_would_fit` and `blind_writes_that_are_too_many_for_one_batch_stop_at_the_reserve`,
in `crates/engine/tests/engine/room.rs`.
