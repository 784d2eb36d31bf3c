# W294: on small disks, commits were never refused while storage was away

## How it showed
It was found by reading the fix of [W292](W291-W292-commits-overran-a-batch-together.md), and reproduced on the volume in memory. With 500 MB of room, and
storage stalled, a commit waited without end, unordered and holding its row locks. R3 says that it waits and is then refused with a retryable error.

## Cause
With less than 1 GB above the reserve, commits that add little wait for a place in the crowd. That keeps the log in flight far below the bound of R3,
whose wait of two seconds was therefore never reached. The wait for a place had no limit of its own.

## Fix
The wait for a place ends after a minute with `53000`, and counts in `engine_refused_commits`. The commit has not been ordered by then, so it is rolled back.
The limit is longer than the bound's because so few commits go at once that a queue, or a pause for a restart, is no sign of overload.

## Cost
A commit that would have gone through after an outage of over a minute must be sent again. A `DROP` is exempt ([W430](W430-a-drop-was-refused-behind-a-crowd.md)).

## Test
`a_commit_that_waits_for_a_crowd_is_refused_in_the_end_if_storage_stays_away`, in `crates/engine/tests/engine/room.rs`.
