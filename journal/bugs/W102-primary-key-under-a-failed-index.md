# W102: `ADD PRIMARY KEY` reported the duplicates of another index

## How it showed
After a unique index's concurrent build had met duplicates, `ADD PRIMARY KEY` on a column without any failed with `23505`. PostgreSQL adds the key.

## Cause
A table is stored by its primary key, so a new key rewrites the table and fills all of its indexes, valid or not.

## Fix
The statement is refused with `0A000`, which names the index and says to drop it. Leaving that index empty would not be safe: a build that
is still running takes a new tree to be a filled one.

## Cost
The index must be dropped first.

## Test
`a-primary-key-under-a-failed-unique-index-is-refused-by-name` in `crates/server/tests/schedules/concurrent_builds.txt`.
