# Import, the way back, streams and dumps

A model tested them with real processes. Each find has a script in `checks/known-bugs` whose control passes, and an entry in `journal/bugs`.
Each showed at least twice, with no error, and 0.2.0 has them all.

| Id | Kind | What goes wrong |
|---|---|---|
| W6110 | loss | The way back drops the rows of a partition that both sides gained after the source subscribed. That is how PostgreSQL works, but neither the guide nor the printed statement guards against it. |
| W6109 | loss | A session with `replication=database`, of no superuser, writes to the source after `--finish`. |
| W6100 | security | A migration that commits while the schema is copied is in neither the copy nor a comparison. |
| W6101 | security | After a column is renamed on both sides, `--finish` passes a change to its policy on the source alone. |
| W6108 | security | `--finish` passes a superuser's `ALTER DEFAULT PRIVILEGES … REVOKE` on the source alone. |
| W6106 | wrong | The way back leaves a sequence behind after `TRUNCATE … RESTART IDENTITY`. |
| W6105 | wrong | It leaves recently used sequences behind after the source has crashed. |
| W6107 | wrong | It leaves behind the sequence of a table that is newer than the move. |
| W6103 | wrong | `import` neither copies nor mentions the server's time zone, date order and isolation level. |
| W6102 | wrong | A source in `C.UTF-8` gets no warning, though `lower` and its unique indexes then act otherwise. |
| W6104 | wrong | `--finish` passes a replaced aggregate, a view's new default and a domain's new base type. |
| W6111 | wrong | A replica's dump can have the rows from before a `TRUNCATE` and the sequence from after it. |

W6102 and W6103 break no sentence of the guide. They are changes of meaning that the move does not mention.

## What held
- 65 written schemas with DDL behind them were made on Ledgerline and on PostgreSQL 15 and 18, and each dump was restored into both. Ledgerline refused the set-up of about ten. No restore changed a row or a right in silence, but for `MAINTAIN` below.
- Dumps of an exported snapshot from before a migration: 23 on the writer and 30 on a replica. Tables and rights were the snapshot's, or the dump failed. Sequences and bound bodies are the newest, as in PostgreSQL.
- `pg_dumpall` into PostgreSQL, after 31 statements on roles and databases. One read-only database was not reached, through a fault of the test.
- 6,178 random transactions of four clients, with increments, savepoints, triggers and DDL, reached two PostgreSQL subscribers and one of Ledgerline's unchanged. So did transactions of up to 300,000 rows, as text and binary.
- 186 writes with an older snapshot or plan were all sent after their table became published.
- Nine subscriptions with row filters, column lists, other types and other partitions. PostgreSQL's own subscriber copied late in five, so those were judged by reading.
- Six materialized views with mixed type modifiers came through `--finish` unchanged.

## Leads
Each was seen once, and has no script.
- Back on PostgreSQL, a materialized view has its rows from the move, though Ledgerline refreshed it. The guide does not say to refresh it.
- A sequence that is `OWNED BY` a column which does not hold its plain values is neither moved nor listed on the way back.
- A row with a far key that is inserted on Ledgerline moves the source's sequence to that key.
- A dump that is restored into PostgreSQL 18 leaves `MAINTAIN` to an owner who had revoked all from itself.
- `RETURN '01/02/2020'` in a function that returns `date` is read with the caller's `DateStyle`. PostgreSQL refuses the function, and so its dump.
- An insert through a view ignores the default of its column's domain if the table has its own. PostgreSQL takes the domain's.

Not tried: failovers during an import or a dump, Debezium, a source of version 18 for `import`, and a standby of the source.
