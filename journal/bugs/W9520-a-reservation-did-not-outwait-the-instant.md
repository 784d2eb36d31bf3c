# W9520: a retry's reservation did not outwait a group's instant

Found by reading. No release had it, and it gave no wrong answer.

## How it showed
A retried transaction reserves the rows that it lost on, and then takes its snapshot, so that [a busy row costs one retry](../../docs/develop/sql-support.md). A group that had just found the row free
could commit after that snapshot, and the retry then failed again with `40001`. Only a test that holds the instant open showed it: none of 2,021 retries on a real cluster failed twice.

## Cause
Row locks and runs wait for the present instant to end (`lock/instant.rs`). `Locks::reserve` is a third way into the lock table, and did not.

## Fix
It waits as they do.

## Test
`a_reservation_outwaits_the_instant`. Row locks and runs have the same test beside it.
