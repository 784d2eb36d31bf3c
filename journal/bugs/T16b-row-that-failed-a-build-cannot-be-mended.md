# T16b: the row that had failed a concurrent build could not be mended

## How it showed
`CREATE INDEX CONCURRENTLY` failed on a row whose value was too long for a key, or whose index expression gave an error.
Updating or deleting that row then failed in the same way, for as long as the invalid index stood. PostgreSQL allows both.

## Cause
A writer computes the old row's entry in order to delete it. That was taken to be always possible, which holds only for
a valid index.

## Fix
A key that is too long has no entry to delete. Nor has a row of an invalid index whose expression or predicate gives a
data exception, since those are immutable. The same holds of a user's function, and of whatever it raises. It runs under a savepoint, as
if in an exception block. An error that may be the moment's, such as a cancel, fails the write as it is. One that may be the session's, such
as a missing privilege, leaves it open whether the row has an entry, so the write is refused with `0A000`.

## Cost
A savepoint for each old row's entry in an invalid index that calls a user's function.

## Test
The schedules of `concurrent_builds.txt`, whose names have `can-be-mended` in them.
