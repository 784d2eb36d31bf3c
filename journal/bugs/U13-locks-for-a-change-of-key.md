# U12 and U13: an update or an upsert took the lock for a change of key too late

## How it showed
An upsert that assigned a key its own value did not keep out `FOR KEY SHARE`, as it does in PostgreSQL. One that waited for
that lock in order to change a key deadlocked with the holder, if that went on to update the row. So did an update with
a `BEFORE` trigger.

## Cause
Every update took the weaker row lock first, and the stronger one only when it found that a key differed. It kept the
weaker while it waited.

## Fix
The lock of an upsert, or of an update with a `BEFORE` trigger, goes by the assigned columns, as in PostgreSQL. The
generated schedules lose their allowance for that difference.

Other updates, and `MERGE`, compute the new row from the snapshot's first, and ask for the stronger lock at once if a key would
change (`sql/src/exec/write/key_change.rs`, U12). No lock is ever freed. Only the assignments to keys are needed for that, and they may have
subqueries and stable functions, which give the same value twice. Other assignments and checks that call out are skipped.

A key that comes from a volatile function still keeps the weaker lock while it waits, and can deadlock where PostgreSQL does not. PostgreSQL
calls the function before it locks, and again if the row has a newer version. Here a lock cannot tell exactly whether a row was written with the same
values since the snapshot. A second call would repeat the function's effects, and without one its value might be stale. Freeing the weaker lock was
tried and undone, because functions in the assignments run under that lock, and it twice freed one that they relied on:

- A large transaction locks rising keys as a run, which is cut back by stamp. The cut freed the key of a row that a
  function had inserted, and another transaction could insert it too.
- A function's `FOR SHARE` or `FOR NO KEY UPDATE` on the row itself is covered by the update's lock, and leaves no
  record. Freeing that let another transaction lock and change the row before the first had ended.

## Cost
An upsert that assigns a key now waits for open transactions that have added children to the row, as in PostgreSQL.
An update that assigns a column of a key reads each row, and computes its assignments, once more. If a stable function fails on the
snapshot's row, the statement fails before it waits, as in PostgreSQL.

## Test
The schedules at the end of `key_changes.txt`. The two with a function `f` in the assignment show the locks that must not be freed.
