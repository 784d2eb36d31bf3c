# G2: a deadlock with DETACH PARTITION CONCURRENTLY is never detected

Found by a model testing recovery and repair.

## How it showed
**Promise:** checks/PROMISES.md 33, "Deadlocks are detected". **Needs:** plain use.
**Shows:** a migration holds `pg_advisory_lock(1)` and detaches a partition concurrently, behind an open writer. The writer asks for that advisory lock. Expected `40P01`, as in PostgreSQL. Got: both wait until a `statement_timeout` of 15 s (2 of 2). **Control:** `CREATE INDEX CONCURRENTLY` in its place gives `40P01`.

## Cause
`crates/sql/src/ddl/index/concurrently.rs`, `lock_partition`, polls `writers.remain()` without ever asking for the lock again, so the wait is not in the graph. `outwait_lockers` does ask.

## Fix
The detach outwaits its rivals, as in T105, and only then asks for its locks (`lock_all_when_free`). It still commits in one step. So where transactions overlap without end,
new ones queue for moments that grow from 5 ms. Its place in a queue fails no request with `NOWAIT` or a `lock_timeout`.

## Test
`a_deadlock_with_a_statement_that_outwaits_older_transactions_is_found`.
