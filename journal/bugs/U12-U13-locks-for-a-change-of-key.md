# U12 and U13: the lock for a change of key was taken too late

## How it showed
U12: an update that waited for `FOR KEY SHARE` in order to change a key deadlocked with the holder, if that went on to
update the row. Inserting a child and then updating its parent is enough. PostgreSQL lets both finish.

U13: an upsert that assigned a key its own value did not keep out `FOR KEY SHARE`, as it does in PostgreSQL.

## Cause
Every update took the weaker row lock first, and the stronger one only when it found that a key differed. It kept the
weaker while it waited.

## Fix
It frees the weaker lock before it waits, unless it had that from before, and starts on the row again if the row has
changed meanwhile. An upsert or an update with a `BEFORE` trigger cannot start again, so there the lock goes by the
assigned columns, as in PostgreSQL. The generated schedules lose their allowance for that difference.

The first version could free the wrong lock. A large transaction locks rising keys as a run, which is cut back by stamp.
If the row was already the last in its run, and the assignment called a function that inserted one row, the cut freed
that row's key, and another transaction could insert it too. The mark now says whether the run had the row before.

## Cost
An upsert that assigns a key now waits for open transactions that have added children to the row, as in PostgreSQL. An
update that starts again evaluates its assignments again.

## Test
The schedules at the end of `key_changes.txt`.
