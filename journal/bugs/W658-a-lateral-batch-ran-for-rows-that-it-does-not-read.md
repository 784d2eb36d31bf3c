# W658: a lateral batch ran for the wrong rows (partly open)

## How it showed
- With `FROM regions r, tenants t, LATERAL (… LIMIT 2 FOR UPDATE) b`, a batch was picked for each region of a tenant, and an `UPDATE` wrote 12 rows where PostgreSQL 15 writes 4.
- Since the fix of W657, `FROM jobs other, notify(other.id) sent WHERE other.id = jobs.id AND sent.id = jobs.id AND jobs.id IN (101, 102)` called the function for every job.
  PostgreSQL and the code before that fix call it twice.

## Cause
Only the written table, and those that are found through the batch, were joined after it. They waited even if they had just one row for each of the batch's inputs.

## Fix
A table with at most one row for each input no longer waits. If any other table that the batch does not read is joined before it, all the rows are found before any is written,
so each run picks the same batch.

## Cost
Such a write sorts its rows, and a function in its `FROM` does not see them change. With `SKIP LOCKED`, a second run can still take rows that another transaction has released meanwhile.
Where PostgreSQL's planner joins the third table first, it writes more rows than Ledgerline.

## What stays open, and what was tried
If the written table has many rows for each input, as with `jobs.tenant = t.tenant`, it still waits. A volatile function then runs once for each input, also for one whose jobs are all excluded.
PostgreSQL does either, by cost. Joining the table first is what the code did before W657: a function that claims rows then ran for each job, and the write took the whole table.
A sort cannot prevent that if the function itself writes, and the planner cannot tell such a function from any other, so a refusal would cover every volatile one. The lesser harm was kept.
A function that writes also still runs for each row of a third table that is joined before it, as it can in PostgreSQL.

## Test
`crates/server/tests/scripts/lateral_batches.sql` has PostgreSQL 15's output, which the old code does not give.
`a_lateral_call_is_spared_the_rows_that_the_written_table_excludes`, in `crates/server/tests/server/volatile_calls.rs`, is expected to fail.
