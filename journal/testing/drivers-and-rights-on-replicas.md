# Drivers, poolers, and rights on replicas

A model tested these, with PostgreSQL 15 as the reference.

## Finds, worst first
Each showed in a first trial and again in its script, passed with its control, and is in 0.2.0 too. None needs a fault of a node.
Their entries in `journal/bugs` have the causes.

| Id | Kind | What goes wrong | Needs |
|---|---|---|---|
| W3900 | Loss | A bound row's amounts are stored in the wrong columns | A row or an array of rows as a parameter, and a wait for `DROP COLUMN` |
| W3902 | Loss | Writes go to the next schema's table | A name of over 63 bytes in the search path, or a newline or tab after one |
| W3901 | Loss | A trigger or a cast stores an enum's former label | An enum as a parameter, and a wait for `RENAME VALUE` |
| W3903 | Security | A role holds up its own revocation | Its open `ALTER ROLE … SET` |
| W3904 | Security | `pg_database_owner` is inherited | A `NOINHERIT` owner |
| W3905 | Wrong | A first query misses rows from before its lock | A Describe, at `REPEATABLE READ` |

## What held
- **Rights on three nodes:** 1,057 generated changes of grants, memberships, owners and policies, through 23 kills, pauses and switchovers.
  All 72,330 answers, from prepared statements and open transactions too, were those of a new session on PostgreSQL, a `40001` (604), or a closed connection.
  That run left `pg_database_owner` out. An earlier one with it had 937 differences in 82,856. The 39 that were printed fit W3904, and the rest were not read.
- **Passwords:** none of 799 logins with a password that had just been replaced got in, on a paused writer that woke either.
- **Open sessions** of eight kinds on each node, through a switchover, a kill and a pause: none of 72 used a right that was revoked afterwards.
- **Drivers through 16 faults:** pgx's batches and binary `COPY`, JDBC's batches, and node-postgres through PgBouncer. All 4,387 confirmed transactions are there, and whole.
  None with a definite error is. Four tenants on two pooled connections never saw each other's rows.
- **Parameters:** 10,308 runs with mixed types, over indexes and partitions, equal PostgreSQL's. Of 508 statements of the logic tests, with parameters for literals and binary results,
  seven differed only in OIDs. Two more failed only on PostgreSQL, and were not read.
- **Messages:** over 1,300 generated sequences showed only documented or harmless differences. Those runs ended early, since PostgreSQL crashed.
- Eight large `COPY`s, `DISCARD ALL`, settings at login, and domains as parameters behaved as on PostgreSQL, but for the message at which an error comes.

## Leads
- `SET DateStyle = 'default'` keeps `DMY`, where PostgreSQL returns to `MDY`.
- A prepared statement's enum literal follows its name to another label after two renames. PostgreSQL keeps the label.
- A statement that Parse names with over 63 bytes cannot be found by `EXECUTE` or `DEALLOCATE`. A binary `name` of that length is cut, and not refused.
- pgx 5.5.5 panicked once in `CopyFrom` under the faults, with "close of closed channel". It looks like the driver's own fault, but was not tried on PostgreSQL.
- Not tried: HAProxy, PgBouncer 1.24 with named statements, psycopg's pipeline mode, replicas that are cut off, and W3900 by `EXECUTE` or `DECLARE`.
