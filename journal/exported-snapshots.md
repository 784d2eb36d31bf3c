# An exported snapshot is a reference, and stays on its node

`pg_export_snapshot` puts the statement's snapshot in a map on its node, under a random name. `SET TRANSACTION SNAPSHOT` makes
that same snapshot the importing transaction's. Nothing is written down, and no other node can import it.

## The problem
`pg_dump -j` refuses to run without exported snapshots, and one worker dumps a large ledger slowly.

## The options
Neither was measured, as the choice is about what must be proved.

| Option | What it needs |
|---|---|
| Share the reference | Nothing new. A snapshot already holds its read point, and so the floor (R6). Reads note what they depend on as they are made, whoever took the snapshot (R2). Conflicts are found from the snapshot's place in the writer's chain of commits. |
| Name an LSN, which any node could import | A snapshot on the writer may lie inside a batch, and may not be durable, so the export would have to wait and to round. The importer's node would have to get a hold on the floor before the exporter let go, by a new message with its own failures. |

The second would let one dump's workers spread over several replicas. Nobody has asked for that, and `deploy/haproxy.cfg` keeps
one client's connections on one replica.

## What had to be added
A snapshot of another term is refused. An earlier term's may show commits that a cut took back. A replica's has no chain of commits,
so a transaction that imported it after the node became the writer would find no conflicts at all. The name is random because a
counter would give a client that reached another node some other snapshot, and no error.

The importer may have seen newer rows than the snapshot has. That is the one way in which a connection moves backwards, and it asks for it.

It may have seen newer DDL too. We expected that to need checks of its own, and it needed none: a session chooses its catalog by the
snapshot at every statement, and compares that with the newest. So swapped names, DDL that would pass over a newer object, and revoked
rights are treated as in any old snapshot. `crates/server/tests/server/imported_snapshots.rs` tests each.

## A mistake beside it
The views of `information_schema` were completed at the same time, and at first built their rows outside the memory budget, as the
catalogs do. A catalog has about one row for each thing in it, but `column_privileges` has one for each column, grantee and privilege.
Those views are now metered and can be cancelled. Declaring them took 13 samples of 50 µs in one profile of a database node's start,
and all the system catalogs 37, on a busy machine.
