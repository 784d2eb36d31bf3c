# W430: on nearly full disks, a `DROP` was refused behind a crowd of small commits

## How it showed
It was found by reading the fix of [W294](W294-paced-commits-were-never-refused.md), and reproduced on the volume in memory. The reserve was nearly used up, so
commits went one at a time, and each took two seconds. A drop behind a hundred of them got `53000`, though storage never stopped. A retry would have joined the same queue.

## Cause
The limit of a minute on the wait for a place applied to every commit. But a drop is the way out of full disks, and the runbook says that lack of room never refuses one.

## Fix
A commit that is little more than a drop waits for its place without a limit. It still takes its turn, since a crowd of such commits may also change scattered rows.
The queue is served in order, and the other commits in it leave within a minute.

## Cost
While storage is away, such a drop waits with its locks until storage returns, the term ends or it is cancelled.

## Test
`a_drop_is_not_refused_however_long_the_crowd_before_it`, in `crates/engine/tests/engine/room.rs`.
