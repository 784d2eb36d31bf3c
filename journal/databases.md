# More databases than one

**Decision.** Databases share the volume and the catalog's one tree. An object's key gains its database's oid, unless it is shared or in the first database.
A copy of a template keeps the template's oids.

## The problem
Django's test runner, `pg_dumpall`, `createdb` and exporters all connect to `postgres` or make a database. The catalog knew one, and volumes that exist must open unchanged.

## Options
None was timed: they differ in what can go wrong.

| Option | Against it |
|---|---|
| A volume for each database | Roles and failover would have to span volumes |
| One catalog in memory, with a database on each schema | Every walk over the objects, as in each system view, would need a filter. One that was forgotten would leak |
| A catalog tree for each database | The engine stamps snapshots with one tree's version, so it would have to learn of the others |
| **One tree, and a `Catalog` for each database that loads only its own keys** | DDL anywhere makes every database's sessions read the header. Their plans stay, unless a role or a database changed |

For templates we could give each copied object a new oid, so that locks and caches could go on using bare oids. That needs a visitor over every field that holds an oid,
which each new feature would have to extend, and it cannot reach oids that users have stored. PostgreSQL keeps the oids, and so do we. The price is a scope in each
lock's hash and in each generation. Without the scope, parallel test runners, which truncate the same tables in several copies, would block each other.

## What else had to know
Notifications, exported snapshots, replication slots, the tidying of temporary schemas, `DROP ROLE`, and the counter of oids once it has gone round.
`server/tests/server/databases.rs` has a test for most of them.

One was missed. A statement that DDL has overtaken reads a relation straight from the tree, and did so by the first database's key. `nextval` then failed, or in a copy of
the first database moved the original's sequence. The other tests had all run in the first database, where the two keys are the same.

An older volume gets `postgres` and the templates from its first writer. If `CONNECT` or `TEMPORARY` had been revoked from `PUBLIC` on its one database,
they are for superusers alone. Otherwise the upgrade would let a locked-out role in.
As first written the step always failed, and was retried in silence: the node's own session stands as `PUBLIC`, and a grant to that was taken for one to a dropped role.
