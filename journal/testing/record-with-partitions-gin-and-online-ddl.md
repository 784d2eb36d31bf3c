# The record, with partitions, GIN indexes and online DDL

Commit abb38596, by a model testing the record. Nothing was found. The runs were short: under six minutes of load in all. 0.2.0 was not run.

The cluster and the faults were those of `checks/record`: three database nodes, six storage nodes and the embedded store, with caches of 2 or 4 MB.
The clients and the checker were new, and are not in the repository.

- **The table** had range, default, nested hash and reordered partitions, two GIN indexes and a B-tree.
- **Writers** made transfers that move rows between partitions, and held `COPY`, `MERGE`, upserts, savepoints and updates by GIN's operators to exact models.
- **Two sessions of DDL** attached, detached, split, swapped and truncated partitions, built, rebuilt and dropped indexes `CONCURRENTLY`, rewrote tables, and added and dropped columns.
- **Readers** on every node used single statements, cursors and `REPEATABLE READ`.

## What held
Three runs, of which one had no faults. 64 rounds of faults: kills, pauses, cuts, switchovers, lost zones, a reboot of all, and old, empty and damaged disks.

- 16,006 confirmed transactions were all there, on each node, and 2,013 refused ones were not. 95 had no outcome, and left models and balances right.
- 2,411 reads were whole, fresh and in order. Each compared seven conditions with a full read of the same snapshot. Six of them suit an index and one prunes, but their plans were not recorded.
- 611 requests of DDL succeeded, some of which end in a rollback. 54 calls of `ledgerline_verify` under load, and `verify` after each run, were clean. No `XX000` came, no node exited by itself, and commits always resumed.
- With no faults, 150 schedules of two sessions set attach and detach against writes, cascades, moving rows and increments. None left an orphan, a misplaced row or a lost increment. Six more proved nothing, as `VACUUM FULL` was in a block.
- 52 schedules of DDL beside a waiting concurrent build, or after one that timed out, left `ledgerline_verify` clean.

| Promises | Verdict | Note |
|---|---|---|
| P1, P3, P4, P6, P19, P22, P43, P83, P85, P87, P177 | held | P1 without a zone and a node at once. P4 without timing the lag. P22 and P177 for rows, not for DDL |
| P98, P104, P106, P136, P153, P163, P164, P167 | held | For the statements above |
| P103, P110, P169 | held | The schedules only |
| The rest | not judged | |

## Leads
- Not run under faults: foreign keys and commutative columns on partitioned tables, `DETACH … CONCURRENTLY`, GIN on `tsvector`, renamed columns, partitions in publications, and restores to the middle of a concurrent build.
- No partition had much over 10,000 rows, so the concurrent build of a large table (`prefill_index`, `Faults::Stale`) may not have been reached.
- The checker does not judge whether a confirmed change of schema is in the catalog after a failover, but only the rows and indexes that it leaves.
- The sessions of DDL got `40P01` 15 times, as in `VACUUM FULL` of a partition and `DROP COLUMN` on the parent. This looks like I18, and was not compared with PostgreSQL.
