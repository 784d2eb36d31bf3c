# The mends of partitions, owners' code and write skew

A review of the mends of I1–I4, I6, I7, I9, I12, I13, I15, I17, S1, Y1, Y20, Y24, Y25, M102, M107, M109, G1, T102 and T106. Some 24 written
schedules ran on clusters of the mended build and of 0.2.0, and on PostgreSQL 15. One volume of 0.2.0 was opened by the mended build.
The finds that were mended at once have tests and entries in `../bugs`, and no scripts.

| Id | Kind | What goes wrong | In 0.2.0 | State |
|---|---|---|---|---|
| W1400 | Upgrade | A stored cast of a whole row to an unrelated type gets `42846`. Its view is unreadable, and its index's table unwritable | No | Mended |
| W1401 | Rights | A plain default on a parent cuts the rights of another owner's partition to `PUBLIC`'s, so its own index cannot be built | No | Mended |
| W1402 | Leak | A foreign key's action runs a tenant's triggers and checks as a superuser, from a partition below the key's table or a table above it | Yes | Mended |
| W1403 | Leak | `ALTER COLUMN … TYPE`, a computed bound and `ALTER TABLE ONLY … DROP DEFAULT` each get a tenant's function run as a superuser | Yes | Mended |
| W1404 | Wrong | Write skew when a domain's check that refused a row is dropped | Yes | Mended with W1107 |
| W1405 | Wrong | Write skew when a function is replaced. A call locks nothing, and the catalog's reads are not noted. PostgreSQL allows it too | Yes | Open |
| W1406 | Error | A partition key that casts to a domain with a user's function gives `XX000` for every row. `key` in `ddl/table/partition/definition.rs` looks only for direct calls | Yes | Open |

## What an upgrade still changes
A stored cast of a whole row to a type with the same fields in another order now goes by name, even if the type is unrelated. A view's answer
changed from 1 to 2, and `ledgerline_verify` found two faults in an index. Nothing stored tells it from the cast of a partition that was detached.

## What held
- 24 statements that convert a reordered partition's row gave PostgreSQL's values or an error, and never swapped columns.
- A `COPY` of 80 MB under a budget of 64 MB, into a new table with a trigger and an immutable check, succeeds. It uses temporary files.
- Write skew through a cascade's stable default or trigger, a replaced view, and a foreign key's missing partition got `40001`.
- `REFRESH … CONCURRENTLY`, `REINDEX`, `VACUUM FULL`, `ANALYZE`, an added generated column and `ledgerline_verify` lent no rights.

## Changed tests and promises
No test was changed. Three sentences of the manual became weaker:
- That a partition's owner can run code as an ancestor's owner in a key's action. This is mended, and the sentence is gone.
- That a `COPY` which calls an immutable function must move even a new table. Where it cannot, it is bounded as any large transaction is.
- That `LOCK` on a partition does not stop its ancestors' readers. They read their snapshots, so no answer is wrong.

## Leads
- A domain's check that is dropped is not noticed if the table was locked before the savepoint, or if the value was only cast. That has W1405's cause.
- A domain's checks count as the code of the owner of the table that uses it, whoever owns the domain.
- Detaching, or dropping a default `ONLY`, looks for users' functions and not for built-in ones such as `setval`.
- Not tried: templates and subscriptions on real processes, parallel workers' ranges, and a rolling upgrade.
