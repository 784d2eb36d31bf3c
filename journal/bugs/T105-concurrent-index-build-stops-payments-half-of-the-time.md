# T105: beside one open writer, CREATE INDEX CONCURRENTLY keeps new writers out for half of each second

Found by a model testing a ledger's transactions.

## How it showed
**Promise:** as T101. PostgreSQL's manual: "without taking any locks that prevent concurrent inserts, updates, or deletes". **Needs:** plain use.
**Shows:** A batch has inserted a payment, and stays open. An index is built concurrently. Another client inserts payments for 10 s, with a `lock_timeout` of 200 ms. Expected: none fails, as on PostgreSQL. Got: 18 to 20 of about 115 fail with `55P03`. 3 of 3. **Control:** no index is built.

## Cause
`outwait_lockers` in `crates/sql/src/ddl/index/concurrently.rs` asks for the table's `SHARE` lock again and again, for `LONGEST_WAIT` (500 ms) at a time, and new writers queue behind the request. `lock_partition` has the same loop.

## Fix
`Client::outwait` (`engine/src/lock/rivals.rs`) is the one way to wait for older transactions. The waiter enters a lock on its rival's behalf, and queues for that and not for the table.
So nobody waits behind it, and it is listed, timed, cancelled and searched for deadlocks like any other wait. A new replication slot waits in this way too.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
