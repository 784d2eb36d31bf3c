# G2: a deadlock with DETACH PARTITION CONCURRENTLY is never detected

Found by a model testing recovery and repair.

## How it showed
**Promise:** checks/PROMISES.md 33, "Deadlocks are detected". **Needs:** plain use.
**Shows:** a migration holds `pg_advisory_lock(1)` and detaches a partition concurrently, behind an open writer. The writer asks for that advisory lock. Expected `40P01`, as in PostgreSQL. Got: both wait until a `statement_timeout` of 15 s (2 of 2). **Control:** `CREATE INDEX CONCURRENTLY` in its place gives `40P01`.

## Cause
`crates/sql/src/ddl/concurrently.rs`, `lock_partition`, polls `writers.remain()` without ever asking for the lock again, so the wait is not in the graph. `outwait_lockers` does ask.

## Fix
None yet.

## Test
`checks/known-bugs/G2-detach-concurrently-deadlock-is-not-detected.py`, which is expected to fail.
