# The mends of DDL, views and indexes

A model that had not written them read the mends, and ran the same statements on a cluster with them, on one of 0.2.0 and on PostgreSQL 18. No find needs a fault or a race.

| Id | What went wrong | In 0.2.0 | State |
|---|---|---|---|
| [W3200](../bugs/W3200-a-key-runs-on-rows-that-its-predicate-excludes.md) | Changing a row outside a partial index hangs or fails in the index's key | No | Mended |
| [W3201](../bugs/W3201-an-index-on-a-tax-id-is-never-searched.md) | An index whose function says `taxid` is never searched | No | Mended |
| [W3202](../bugs/W3202-a-failed-rebuild-leaves-code-on-a-partition.md) | A role's function runs as a partition's owner after a failed rebuild | By a shorter way | Mended |
| [W3203](../bugs/W3203-a-natural-view-needs-new-rights.md) | A view of a natural join gives `42501` after a rename | Yes | Mended |
| [W3204](../bugs/W3204-a-subquery-with-a-star-has-no-name.md) | `ORDER BY` misses the name of a subquery with a star | Yes | Open |
| [W3205](../bugs/W3205-a-view-of-whole-rows-turns-read-only.md) | A view of whole rows takes no writes once a column has its table's name | Yes | Open |

## What held
- About 60 views, each under four series of renames and new columns, with their shown definitions and a view on top. None did worse than in 0.2.0.
- 764 steps on views, materialized views and row types that 0.2.0 had stored, after an upgrade with a stop.
- About 7,600 writes beside concurrent builds, `TRUNCATE`, `VACUUM FULL`, `REINDEX` and rewrites. 57 runs of `ledgerline_verify` found nothing.
- About 30 cases by hand: keys' actions, retyped trees, detached bounds, new labels, invalid indexes, rows as results and the roles that build an index.

## The changed tests
- partition_rights.txt no longer expects a refusal of the index. Its replacement fails if the function runs as anyone but its author, so it guards the same thing.
- bad_input.rs swapped a case that now works for one that is still refused. The old case has its answer checked in a schedule.

## Smaller differences, and leads
- A table that is detached concurrently, attached and detached again gets its check twice. PostgreSQL adds none that is implied.
- `ALTER TYPE` may retype one field twice, which PostgreSQL refuses.
- A SQL function's whole row must have exactly its outputs' types, where PostgreSQL takes `varchar` for `text`. Its JSON has the outputs' names, and in PostgreSQL the table's.
- `ALTER … TYPE text USING e` on a `varchar` column `e` rewrites the table, and so can fail on an invalid index.
- From reading: M112's fix lets `verify` pass a stored 12.00 where 12.34 is due, even in a column that was never retyped.
- Not tried: a rolling upgrade, failovers, W1306's rebuild, M110's races, S34's held rows, X112 and W2102. Those were only read.
