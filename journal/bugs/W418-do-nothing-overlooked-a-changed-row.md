# W418: `ON CONFLICT DO NOTHING` overlooked a row that had changed since the snapshot

## How it showed
In generated schedules whose tables had a unique key in place of a primary one, `INSERT … ON CONFLICT (id) DO NOTHING` succeeded at `REPEATABLE READ`,
though the row in its way had been updated since the snapshot. PostgreSQL fails with `40001`. Nothing was written.

## Cause
The check compared only what the arbiter held under that key. For a primary key that is the row, but an index's entry is the same after a change of other columns.

## Fix
Above `READ COMMITTED`, the row itself is compared too. An update that left every value as it was is the second part of W419.

## Cost
Two more reads for each such conflict. At `SERIALIZABLE` the row now counts as read, as it does with a primary key, so a transaction that writes
fails with `40001` if another updates that row before it commits. PostgreSQL need not fail there, and a retry succeeds. W419 has what is left.

## Test
The schedule "a conflict on a unique key sees that its row has changed since the snapshot" in `crates/server/tests/schedules/old_snapshots.txt`.
