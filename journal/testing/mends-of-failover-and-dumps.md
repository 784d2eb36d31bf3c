# Testing the mends of failover and dumps

## Finds
| Id | Kind | What | From a mend |
|---|---|---|---|
| W5100 | security | A late replica ignores a revocation | Yes |
| W5101 | wrong | Two sessions hold one advisory lock for 29 s | Yes |
| W5102 | wrong | A reattached partition keeps a foreign key disabled | Yes |
| W5103 | wrong | Grouping sets merge keys that differ by `COLLATE` | No |

## What held
- 28 transactions on a replica, through one to four switchovers, gave no wrong answer.
- 16 cold reads of old snapshots, on a replica that was cut off or had been a deposed writer, were right or got `72000`. Sequences were refused while it was late.
- 8 kills of the writer, each with one of three members of etcd paused, lost nothing and stopped commits for at most 2.2 s.
- 4 removals, of live and dead nodes under load, and then an emptied store, lost nothing.
- About 230 lines of SQL were compared with PostgreSQL 15: key words, writes through views, collations, disabled keys and partitions' rows.
- 17 of 18 dumps were restored here without an error. The other had orphans, made while a key was disabled.

## Leads
Each was seen once, and has no script.
- Any role can block `DROP ROLE` of another with a temporary view that has a `regrole` literal. PostgreSQL refuses such a view.
- `UPDATE pg_catalog.pg_database` in PL/pgSQL leaves `FOUND` false.
- `DROP EXTENSION pg_stat_statements` passes while a view reads it.
- The dump of an unquoted function body leaves the schema off `pg_stat_statements`, so PostgreSQL refuses it.
- `DROP SCHEMA … CASCADE` drops a view with a `regnamespace[]` literal, which PostgreSQL keeps.

Not tried: `pg_dumpall`, HAProxy, etcd with TLS or a stray member, `rebuild-metadata --lost`, and the mend of W3801, which this build lacks.
