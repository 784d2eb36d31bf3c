# Trying to break early confirmations, deletes in runs and urgent tasks

A model that had written none of [that](../ordinary-transactions.md) [code](../large-deletes.md) read it and tried it, on a busy machine.
It found no stale answer and no orphan. It found [W9720](../bugs/W9720-a-delete-by-primary-key-was-never-swept.md), and took the loops' polling out.

| What was tried | Result |
|---|---|
| 25 kinds of read that leave with their `COMMIT` or end a pipeline, prepared or not, on a writer whose lease runs and which is no longer confirmed | All wait. The test is in `fresh_reads.rs`, and was not tried on a planted bug. |
| One paused writer with 24 sessions, in blocks and not, half through a gateway, which read after the successor's commit | 6 new answers, 18 errors, none stale. The clock ran, so the lease had ended. |
| Two sessions' random deletes, updates, merges, locks and savepoints, beside PostgreSQL 18, with keys, triggers, indexes, partitions, views and spills. 204 seeds before the fix and 169 after. | The same answers, but for the two cases below |
| Seven sessions that delete ranges, update, insert, share keys and add children at three levels, with spills and without. 74 rounds deleted 965,000 rows. | Every row was accounted for, no child was orphaned, and no locked row vanished |
| Large deletes with row security, a view, a cascade, a temporary table, long values and a publication | As in PostgreSQL, and `verify` passes |
| A node that is idle, and one with 200 reads a second, beside 8beeb251 | The same CPU time. The machine was too busy for loops to poll. |

Two differences are in who waits. PostgreSQL's `FOR KEY SHARE SKIP LOCKED` now and then waited where ours did not.
At REPEATABLE READ we wait for a changed row's lock and then fail, where PostgreSQL fails at once. After the first such seed the comparison allowed either error.

**Not tried:** a writer that is cut off and not paused, a real clock that stands still, a node with one core, and starvation under load. Urgent tasks were only read:
a task that yields never counts as urgent, and the others get every fourth turn. `GROUP BY` and plans had not changed. The scripts were not kept.
