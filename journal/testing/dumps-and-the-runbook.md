# Dumps and the runbook

A model tested them with real processes. No running cluster lost a commit, but for those given up by `accept-tear`.
Each find has a script in `checks/known-bugs` whose control passes, and an entry in `journal/bugs`.
Each showed at least twice. 0.2.0 has all but W4011, whose script cannot tell there.

| Id | Kind | What goes wrong |
|---|---|---|
| W4000 | loss | Two tables whose OIDs differ by a multiple of 2^20 make a dump that restores without one of them, and `pg_dump` gives no warning. |
| W4003 | wrong | `pg_restore --data-only --disable-triggers` fires the triggers of a table with a foreign key, so a balance of 70 is restored as 40. |
| W4012 | wrong | Restoring `pg_dump --clean --create` over a template database doubles the rows of its tables that have no key. |
| W4014 | hang | A node whose disk fails its check goes on waiting after its files are moved, as the runbook says to do. |
| W4001 | promise | One column named "system_user" makes `pg_dump` 15 fail for the whole database. |
| W4006 | promise | Loading `pg_dumpall` into a new cluster stops before any table, and locks `ledgerline psql` and `verify` out. |
| W4002 | promise | A partitioned table with `REPLICA IDENTITY USING INDEX` does not restore, so `pg_restore -1` restores nothing. |
| W4009 | promise | A materialized view or bound body that relies on a partitioned table's primary key is not restored. |
| W4008 | promise | A view `WITH CHECK OPTION` whose subquery reads a materialized view is not restored. |
| W4010 | promise | A `BEGIN ATOMIC` routine that writes to a view through its `INSTEAD OF` trigger is not restored. |
| W4005 | promise | PostgreSQL refuses the dump of a view over `pg_stat_statements`, and of one that groups by a primary key and has a `COLLATE "C"` column. |
| W4004 | promise | Moving an extension's first function to another schema moves the whole extension in the dump, and tables that call its other functions are not restored. |
| W4007 | promise | `DROP SCHEMA` succeeds though a view names the schema as a `regnamespace`, and the view then fails and does not restore. |
| W4011 | promise | Giving a lost archive a new URL, as the runbook says, fails `status --wait` at the first node of the rolling restart. |
| W4013 | promise | After a power cut with one dead disk, `status` says that an empty folder will not help, though it does, which steers the operator to `vouch`. |

## What held
Each schema was made on both servers, and Ledgerline's dump was restored into both. Rows, columns, sequences, dumped definitions and rights, and later writes were compared.
What PostgreSQL's own dump fails to restore was not counted. These showed nothing of weight but the finds, the leads and I8:

- 118 written schemas, 57 prefixes of the logic tests, and 564 random histories of DDL with partitions, owners and grants.
- 900 random expressions, in defaults, checks, generated columns, indexes and views.
- 29 sets of options of `pg_dump` and `pg_restore`, of versions 15 and 18. Roles' attributes and settings. Seven sequences dumped from a replica, none of them behind.

These procedures of the runbook worked:

- `MetadataLost` with another cluster's id, and `rebuild-metadata --dir`.
- `CommitsStalled` with a new node and `declare-lost`, and with two copies left. `ZoneLost` with `adopt`. `vouch` after a power cut. `remove` of dead nodes.
- `SessionsStalled` for four kinds of blocker, `ConnectionsFull`, moving a former disk's files, and `accept-tear`.

## Leads
- Ledgerline accepts definitions that PostgreSQL refuses, so their dumps do not restore there: grouping by a view's key or by `a::bigint`, a `regrole` constant, a partition
  with another collation, a foreign key to the table's own partition, an aggregate of `array_cat` over `anyarray`, and a generated column that compares two bare literals.
- A value of a composite type with no fields is dumped as `()`, which is refused.
- After the runbook's deletion of a damaged first base, nothing could be restored for about 15 s while `status` said healthy. A minute later `backups --verify` still failed. Seen once.
- `inspect` gives only an error for a former disk whose manifest is damaged, though the runbook uses it to see how far that disk goes.
- A node that waits with a disk that fails its check is shown as down, with "It resumes by itself".
- An insert through a view takes the table's default, where PostgreSQL takes that of the column's domain.
- `pg_dump -t 'p*'` fails on the empty definition of a system view. `ALTER ROLE … SET TIME ZONE INTERVAL …` gets `22023`.
- Not tried: large dumps, dumps under faults, `DiskFull`, `OldSnapshot`, the slots' alerts, certificates, and etcd with three members. An attempt to raise `CommitsLost` failed.
