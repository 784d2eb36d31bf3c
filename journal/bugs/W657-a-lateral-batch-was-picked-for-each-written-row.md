# W657: a lateral batch was picked again for each written row

## How it showed
`UPDATE jobs SET … FROM tenants t, LATERAL (SELECT id FROM jobs WHERE state = 'new' AND tenant = t.tenant ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) b WHERE b.id = jobs.id`
updated all 600 jobs, where PostgreSQL 15 updates two for each tenant. So did the same with a function in the place of the subquery, with `DELETE`, and inside an `EXISTS`.
W650 also remained for a batch inside a lateral subquery, and for one that `DISTINCT ON`, a window or an aggregate picks among locked rows.

## Cause
The planner joined the written table first, so the lateral subquery ran for each pair of a job and a tenant. A query that locks passes over the rows that its statement has
written, so each run gave the next two.

## Fix
These four apply only while the rows of an `UPDATE`, a `DELETE` or a `MERGE` are found.
- A table that is found through a lateral batch or a volatile lateral function is joined after it, unless it has a single row. So is the written table.
- A join never runs a subquery that picks among locked rows once for each look-up, unless it is lateral.
- A batch inside a lateral subquery that reads no outer column is stored, as inside an `EXISTS`.
- If a lateral batch is inside an `EXISTS`, all the rows are found before any is written, so each run picks the same ones.

In any statement, the batches that an `EXISTS` stores now include those that `DISTINCT ON`, a window or an aggregate picks.

W658 mends a batch that ran for each row of a third table, and spares a function some calls that this fix had added.

## Cost
A volatile lateral function whose result is equated with the written table runs for all the rows of its input, except where W658 lets a condition on the written table spare some.
Inside an `EXISTS`, a lateral batch is still picked for each outer row. That is slow, and with `SKIP LOCKED` it can take further rows that another transaction releases meanwhile.

## Test
`crates/server/tests/scripts/lateral_batches.sql` has PostgreSQL 15's output, which the old code does not give.
