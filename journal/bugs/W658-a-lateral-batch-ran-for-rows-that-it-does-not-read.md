# W658: a lateral batch ran for the wrong rows

## How it showed
- With `FROM regions r, tenants t, LATERAL (… LIMIT 2 FOR UPDATE) b`, a batch was picked for each region of a tenant, and an `UPDATE` wrote 12 rows where PostgreSQL 15 writes 4.
- Since the fix of W657, `FROM jobs other, notify(other.id) sent WHERE other.id = jobs.id AND sent.id = jobs.id AND jobs.id IN (101, 102)` called the function for every job.
  PostgreSQL and the code before that fix call it twice.

## Cause
Only the written table, and those that are found through the batch, were joined after it. They waited even if they had just one row for each of the batch's inputs.

## Fix
A table with at most one row for each input no longer waits. If any other table that the batch does not read is joined before it, all the rows are found before any is written,
so each run picks the same batch.

Nor does a table wait for a function if it has a condition of its own and is joined to the function's input, as with `jobs.tenant = t.tenant AND jobs.batch = 2`.
Waiting had called a writing function for tenants that PostgreSQL and the code before W657 leave alone. A subquery that picks among locked rows is still joined first.

## Cost
Such a write sorts its rows, and a function in its `FROM` does not see them change. With `SKIP LOCKED`, a second run can still take rows that another transaction has released meanwhile.
Where PostgreSQL's planner joins the third table first, it writes more rows than Ledgerline.

## What stays open, and what was tried
The planner cannot tell a function that pops a queue from one that sends a notice, nor how many rows a condition keeps. PostgreSQL joins in either order, by cost.
- Where the table no longer waits, the function runs for each of its rows, as before W657. The sort keeps one that only locks to its batch, but one that deletes what it returns can empty its queue.
- Where the table has no condition, or is not joined to the input, it still waits. The function then runs once for each input, also for one with nothing to write, which PostgreSQL's plan may skip.
  Not waiting was tried for both. A queue of 600 rows then lost all of them where PostgreSQL takes 40, as before W657. That old bug was worse, so the order is kept.
- A function that writes also still runs for each row of a third table that is joined before it, as it can in PostgreSQL.

## Test
`crates/server/tests/scripts/lateral_batches.sql` has PostgreSQL 15's output, which the old code does not give. In `crates/server/tests/server/volatile_calls.rs`,
`a_lateral_call_is_spared_the_rows_that_the_written_table_excludes` fails if the table always waits. The two that are marked W658 there are expected to fail.

## Since then
One rule now covers [every function that writes](../writing-calls.md), and the tests named here were replaced. How often a sequence is drawn from is a documented difference.
