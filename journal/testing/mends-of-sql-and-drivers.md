# Testing the mends of SQL and drivers

Compared with PostgreSQL 15, with the build before the mends, and across an upgrade from 0.2.0.

## Finds
| Id | Kind | What | Brought by a mend |
|---|---|---|---|
| W4800 | wrong | An upgrade changes or breaks a view with a starred subquery | Yes |
| W4801 | wrong | Indexes on a `tsquery` are not rebuilt | Yes |
| W4804 | hang | A frozen client outlasts those who wait briefly | Yes |
| W4802 | promise | The way back ignores a refilled partitioned table | No |
| W4803 | wrong | A mark after a hyphen hides the next word | Yes |

## What held
- 21 cases of a parameter across a migration, 19 of them also prepared, stored no wrong value.
- 21 cases of Describe in a transaction, and 8 of void or untyped parameters, matched PostgreSQL.
- 39,953 of 40,000 random texts in five configurations had PostgreSQL's vectors. Those of the rest that were read are W4803.
- 31 scripts of definitions and rights gave only refusals and the leads below.
- A paused client was ended for 7 of 10 kinds of waiter. All 4 slot functions sent a former writer's client away.
- A dump restored a partition's disabled trigger, and a primary key as part of a unique index.

Routines' loops over slots, `NOINHERIT` owners, long names, binary arrays and the PgBouncer file were read but not run.

## Second reading of changed tests
- **W4600, `until_memory_used`:** as strict about leaks, since it wants the same exact count with the session open. It is looser about time: memory may return up to 60 s late in all five places, whether or not the statement had workers. Accepted.
- **W3602, `slot_readers.rs`:** as strict. The changed case wants an exact count, which docs/replication.md gives, and a new case keeps the old demand for a commit after the loop.

## Leads
- A domain whose check depends on the time may now be used in an index or a generated column. Once a row fails the check, `verify` reports `missing_entry`, `wrong_entry` or `generated` for sound data.
- A table that a view names in a `regclass[]` literal can be dropped, which breaks the view. Renaming it or its schema is now `0A000`. A dump can put the view before the table, and then fails to restore. That dump was not compared with PostgreSQL's.
- A waiting parameter now gets `40001` for harmless changes too: an added column, or another label's new name.
- `ts_headline` is not in `CHANGED_BUILTINS` either.
- Older: `SELECT (SELECT t), count(t) FROM t GROUP BY t` gives `42803`.
