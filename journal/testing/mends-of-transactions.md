# The mends of waits, held replies, late interrupts and slots' moves

By a model that did not write them. Each find needs only plain use, showed on every try, and is in 0.2.0 too.

| Id | Kind | What | Control | Cause | Now |
|---|---|---|---|---|---|
| W3302 | Lost changes | A loop that commits a slot's changes in batches loses the last, if the routine then fails | A write is pending at the loop's end | `finish_loop` | Mended |
| W3300 | Wrong answer | A serializable reader uses a function's new default beside old rows | The body is replaced | `note_call` | Mended |
| W2750 | Write skew | It shows with composite types and tables' row types too | A column has the type | No read was noted | Mended |
| W3301 | Write skew | A call gains an overload | The function is replaced | A name has no row to read | Open |

W1405's fix has a cost that 0.2.0 had not: a `SERIALIZABLE READ ONLY DEFERRABLE` transaction gets `40001` on calling a replaced function. It got a mixed answer before.

## What held
- 14 clients raced on four keys under three unique indexes, with inserts, upserts, deletions, locks and savepoints at every level, through six failovers. In 10,468 commits there was no duplicate, lost update or false reply. Transactions of one statement never deadlocked.
- `checks/record` for 120 s under six kinds of failover, and the 450 reads of `undurable.py`.
- Eight changes of a row before a purge of 260,000 others: no update reached a wrong row. Two got N137's `40001`.
- 84 ways to call a function that is then replaced or renamed; five uses of sequences beside other DDL; 1,500 timeouts among handlers; five after a routine's commit; 13 sessions, with advisory locks and without, across a switchover.
- 17 of 18 changes under a stable function. `REINDEX TABLE` still gives N154's `40001`.
- Eight scenarios of `checks/promises`. `features-handovers` first failed, with no writer named by `status`, while the machine's load was near 500 and etcd timed out. Its seed passed under a lower load.

## The changed tests
All are as strict as before. Those of `held_replies.rs` and `held_columns.rs` demanded N105's shortcut. The two of `confirmations.rs` demanded N151's stale row, and still demand that their ends be confirmed.
The four schedules and `slot_moves.rs` demand more. The three planted bugs broke code that is gone.
`checks/promises` never asked a deposed writer for an early result inside a block. `stale-ways` now does.

## Leads
- A routine that handles an error from the middle of its loop over a slot consumes the unread changes, and so does one whose `COMMIT` closes its cursor. `docs/replication.md` allows both, but also says that a failed loop's changes come again.
- `NOTIFY` takes a session's lock as it commits, so a failover just then may blame advisory locks.
