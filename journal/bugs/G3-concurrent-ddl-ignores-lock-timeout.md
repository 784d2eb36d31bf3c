# G3: CREATE INDEX, REINDEX and DETACH PARTITION with CONCURRENTLY ignore lock_timeout

Found by a model testing recovery and repair.

## How it showed
**Promise:** docs/sql.md, Transactions: "timeouts"; checks/PROMISES.md 24. **Needs:** plain use.
**Shows:** one open writer, and `lock_timeout = '1s'`. Expected `55P03` from each, as in PostgreSQL. Got: each waits until `statement_timeout` (2 of 2). The index statements honour only a timeout under 500 ms, and the detach not even 300 ms. **Control:** without `CONCURRENTLY`.

## Cause
`crates/sql/src/ddl/index/concurrently.rs`: `outwait_lockers` cuts the wait into pieces of at most `LONGEST_WAIT`, each with a new timeout, and `lock_partition` polls.

## Fix
As T105. The timeout applies to each transaction that is waited for, as in PostgreSQL.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
