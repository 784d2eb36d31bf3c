# A9: while commits are stalled, large writes and index builds ignore `statement_timeout`

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** sql-limits: "Cancels and timeouts take effect within milliseconds" (P322). `statement_timeout` counts a wait for storage (P180). **Needs:** an ordinary fault.
**Shows:** Three of six storage nodes pause for 14 s, and the timeout is 1.5 s. A small insert ends after 1.5 s. An update of 200,000 rows, a value of 6 MB, a `CREATE TABLE AS` and a `CREATE INDEX CONCURRENTLY` each end only when storage returns, after 13 to 14 s. 3 of 3. **Control:** the small insert alone.

## Cause
`Writer::wait_for_durable` in `crates/engine/src/commit/writer.rs` heeds no cancel, and its callers in `commit/ahead.rs` and `order_spill` in `transaction/trees.rs` do not wrap it in `unless_cancelled`. `next_transaction` in `crates/sql/src/ddl/index/concurrently.rs` waits for its ticket without `interruptible`.

## Fix
Each wait for storage or for the applier that a transaction makes before it is ordered goes through `unless_cancelled`: steps of new pages, spills, new trees, counters and admission.
Nothing is committed at those points, so the error is true. The build was waiting in `create_tree`, and not in `next_transaction`.

A commit from temporary files that is already ordered still waits for the applier, since its locks must last until then.

## Test
`a_write_that_waits_for_stalled_storage_obeys_its_timeout_and_leaves_nothing`.
