# Where temporary tables live

**Decision.** Temporary tables are ordinary tables in a schema that only one session searches. Their definitions
have since [left the shared catalog](temporary-overlays.md).

**Problem.** Reconciliation jobs stage rows in temporary tables, and Sequelize makes a temporary
function for each `findOrCreate`. Both were refused. This was decided by argument; nothing was measured.

**Options.**
1. *In the session's memory, with a catalog of its own.* No log and no shared lock, and it would work on
   a replica. But it needs a second kind of tree under the executor, with its own savepoints, indexes
   and spilling, and every look-up of a name would consult two catalogs.
2. *Ordinary objects in a schema that one session searches.* Everything that a table can do works at
   once. Their rows are logged, creating one holds the catalog's lock until the commit, and someone
   must drop them when the session is gone.

**Choice: 2.** A session without temporary objects pays one test at each commit. The schema is named
for its session, and whoever takes the catalog's lock drops those whose sessions the node does not
have. So a disconnect, a crash and a failover are one case. The price is that a temporary table in
each payment would serialise the payments; `docs/sql.md` says so.

**The trap.** A session on a demoted writer survives, and the next writer drops its schema. Its `t`
would then silently mean the permanent `t`. Such a session is ended when it sees a new catalog.

**Since then** the catalog's lock has gone, and a task of its own drops abandoned schemas: see
[concurrent DDL](concurrent-ddl.md). Later the definitions left the shared catalog altogether: see
[temporary overlays](temporary-overlays.md).
