# W740: `FOR KEY SHARE` showed a sort key from before its wait

## How it showed
It was found among 2,500 generated schedules of two sessions that were compared with PostgreSQL 15. `SELECT id, balance_of(id) FROM t ORDER BY 2 FOR KEY SHARE` waited for an update
of a unique column, and then showed the balance from before that update. The fix of W556 had brought this in, and no release has it.

## Cause
That fix computes a volatile key again if the row was written. But `FOR KEY SHARE` stopped earlier, if none of the columns that the query reads had changed.

## Fix
A query with such a key now also asks whether the row has had a key update since the snapshot. If that has been forgotten, it computes the key again.

## Test
The schedule "FOR KEY SHARE computes a volatile sort key again …" in `crates/server/tests/schedules/queues.txt` shows it.
