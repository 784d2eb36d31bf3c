# Retest of concurrent DDL, and of the bounds on plans and memory

## Finds
Each came with a fix, and passes on the code before it.

| Id | Kind | Find |
|---|---|---|
| W5000 | loss | A label added during an `UPDATE` leaves a change that a slot cannot decode. |
| W5002 | hang | `RENAME VALUE` and `ADD ATTRIBUTE` never end beside overlapping transactions of 2 s. |
| W5001 | promise | An `UPDATE` that meets a new label cannot parse it, and `enum_range` leaves it out. |
| W5003 | promise | A writer that adds a partition while a concurrent detach waits for it gets `40P01`. |

## What held
- About 2,400 concurrent `CREATE`, `REINDEX` and `DROP INDEX` statements, some with nothing to do, and 120 cancelled ones, beside 55,000 commits. `verify` followed each, and found nothing.
- About 2,950 builds beside large updates or passing duplicates, with one kill of the writer. No valid index was wrong.
- 522 queries with `EXISTS`, `IN` or lists of keys on partitions, each under two settings. Four differed from PostgreSQL 15, which repeats a row when two timestamps stand for one instant.
- 71 groupings, joins and sorts with 16 MB for clients, and 60 joins of 26 to 60 tables, each under two settings. No answer was wrong.
- Seven clients killed while their DDL waited left no wait behind. Two `COPY`s and a pipeline went on after waiting 7 s for a lock.

## Leads
- Under `REPEATABLE READ`, a write now gets `40001` after `ALTER INDEX … RENAME` of a constraint's index, or if a concurrent drop waits for the transaction's earlier read.
- A `SERIALIZABLE` commit now gets `40001` after `ADD VALUE`, or after a function's name is taken in a schema outside its path.
- `REINDEX TABLE CONCURRENTLY` got `40001` once, beside other concurrent DDL on its tables.
- One join of 47 tables took over 4 s with parallel work forced.
- Not tried: W5000 through `pgoutput`; the probe of a stalled client through JDBC, TLS or a pooler; cancels while storage stalls.
