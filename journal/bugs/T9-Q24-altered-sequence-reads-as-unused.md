# T9 and Q24: `ALTER SEQUENCE` lost a sequence's position

## How it showed

After an `ALTER SEQUENCE`, a REPEATABLE READ transaction that had begun earlier, as a dump's does, read the
sequence as never used. A restore would have given its ids out again. Also, values that were drawn after
`ALTER SEQUENCE … OWNED BY` or `SET GENERATED` were given out again if that transaction rolled back.

## Cause

Every change gave the sequence a new counter and deleted the old one. The position was read through the
snapshot's definition, which named the deleted counter, and a missing counter means that none was drawn. A
rollback took the new counter back with its values.

## Fix

The position is read through the newest definition, as `nextval` does. A missing counter counts as unused only
if the definition still names it afterwards. Reading a sequence that has been dropped since the snapshot fails
with 40001, and `pg_sequences` leaves it out. A change of owner alone, or of `GENERATED`, keeps the counter.
Other changes replace it, so their rollback takes values back just as PostgreSQL's does.

## Test

`crates/server/tests/schedules/sequences.txt`, which PostgreSQL plays too.
