# Finds, worst first
Each showed in every run (two or more), and each control passes. Causes come from reading the code.

## W2200: a portal that fails has moved its slot
Lost changes; a hole in A2/A3's fix. Promise: docs/replication.md, "only once their statement has succeeded".
Needs a suspended call (asyncpg's cursor), any other statement meanwhile, and then an error in the call. 100 of 100 changes are lost.
Control: no statement between. 0.2.0 has it. PostgreSQL loses them too, without the promise.
Cause: `has_slot_moves_due` in `session/requests.rs` stores the session's moves, whichever portal noted them.

## W2201: a routine's first COMMIT consumes all its loop's changes
Lost changes. The same promise, and docs/sql.md's "retry from the last COMMIT". Needs a loop that commits each row, and an error. 8 of 10 are lost.
Control: one commit. 0.2.0 and PostgreSQL do the same. The docs' "once its transaction has committed" can be read to allow it.
Cause: `end_transaction` in `routine/interpreter.rs` calls `Context::commit`, which stores the whole move.

## W2202: a view's whole row in a record is reordered by name
Wrongly stored; what is left of W2100. A second payment is stored in place of a reversal. An unrelated table's or composite type's row is reordered too.
PostgreSQL refuses. 0.2.0 stores the reversal. Control: other column names.
Cause: `in_order_of` in `planner/src/bind/partition_rows.rs`: `field.column.is_some()` holds for any named row type.

## W2203: DDL that is run again sees its first run's lastval()
Wrongly stored; kin of L16. Stores 502 where PostgreSQL stores 1. `random()` after `setseed` differs likewise. Needs concurrent DDL.
Control: no new label. 0.2.0 has it. Cause: `retry_from` in `session/transaction/mod.rs` restores neither `exec.drawn` nor the seed.

## W2204: ROLLBACK TO forgets the move of a portal that survives it
Duplicates; kin of W2001, but the call runs to its end and its block commits. Not in 0.2.0 or PostgreSQL. Control: RELEASE.
Cause: `undo_innermost` in `session/transaction/mod.rs` clears all moves. As in W2200, moves belong to the session and not to their portal.

# What held
- The original scripts, once each: A1 A3 A6 A7 C101 C103 C106 G5 L16 T102 I4 B3 B4 B5 B9 B13 J1 J3 (18 of 18).
- scratch/s.py: 5,200 transactions of nine shapes and five slot consumers (two with W2000's rollbacks), under cancels, terminations, timeouts,
  13 switchovers, 9 kills (7 in a stall), 7 more stalls and 6 pauses. No false outcome, status or notification; no duplicate;
  no gap between successful calls without 08007 or a lost connection.
- scratch/d.py: 53 cases of slots, reruns and pipelines against PostgreSQL. No silent loss of isolation. Nine used unsupported SQL.
- scratch/t.py: 63 variants of T102, all 40001. scratch/w.py: 54 usable conversions of records.

# Not tried
Variants of I4, B3, B4, B5, B9, B13, J1, J3, and of C101's, C103's and C106's own triggers.

# Leads
- An overtaken CREATE TABLE AS whose function fetches from an outer cursor. The function that I tried got 0A000.
- A slot stays `active` until its pending move is stored, so dropping inactive slots in the same query string skips it. Not in 0.2.0.
- `SELECT ... get_changes; ROLLBACK` without BEGIN brings the changes back. Not in 0.2.0.
