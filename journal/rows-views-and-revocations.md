# Changed row types, hidden rows, shown sequences and revocations

Five faults in SQL were each fixed by one rule, and five others were judged to be differences or limits. No speed was measured.
PostgreSQL's answers below are from 15.18, on a crowded machine.

## A changed row type renews what was computed with it
An index, check, generated column or partition key may pass through a row type that no column stores (W8300).
The catalog now gives the row types behind an expression: those that it names, and those in its functions' types, defaults and unquoted bodies.
The same list gives an expression's claims, so a concurrent `CREATE INDEX` and `ALTER TYPE` take turns.

| Option | Outcome |
|---|---|
| Refuse every such change | Simplest, but a type under an index could never be widened in place |
| Renew in `save`, beside the rewrite of the tables that store the type | Not built. `ALTER TABLE` saves its own copy of the table again, which would bring the dropped tree back |
| **Renew once the statement's stored SQL is known to bind** | Chosen. Indexes are built again and checks tested. Generated columns and domains' checks refused at first, and are now tested too (W8351). Partition keys refuse |
| Rebuild every index that calls a quoted body | Not built. Each `ADD COLUMN` would lock and read unrelated tables |

Adding or dropping a field rebuilds indexes, but tests no check and computes no generated column again, as the manual already said of checks.
`ALTER DOMAIN` needs nothing, since a domain's constraints can make an expression fail but cannot change its value.

## Only a whole row variable takes a row of any width
All conversions in routines shared PL/pgSQL's rule for assignment, which cuts and pads (W8301). Twenty places were tried on PostgreSQL, with rows of
one, two and three fields, written out and from a function that returns `record`. It refused all 80 of the wrong width. So the shared conversion
is now strict, and the one lenient place asks for that by name.

The first version cast a result with the ordinary cast from `record`. That refused `SELECT (1.6, '2')`, which PostgreSQL takes, because our literal
has become `text` by then. So a `text` field is still read as the wanted type.

## An upsert reaches only what its view shows
The test of Z2 now covers every view (W8302). A review reported that PostgreSQL 15.20 refuses such an upsert with `55000`. That could not be confirmed here:
18.6 let it through, with a plain view, a barrier and a check option alike. We refuse it, since a view that hides a row from `UPDATE` should hide it from an upsert.
The price is that an upsert cannot revive a row through the view that hides it.

## What a snapshot sees of a sequence
**A sequence shows its present position, except that a read-only transaction which keeps its snapshot never sees it behind where it was in that snapshot** (W7204).
The rule holds for reading it as a table, for `pg_sequences` and for `pg_sequence_last_value`.

| Option | Outcome |
|---|---|
| Always show the further of the snapshot's and the present position | The snapshot has only what was logged ahead, so every dump of the writer would skip up to 2,048 values |
| Do so if the stored position has gone back | A sequence that is set to its start and drawn from logs the same value again, so this misses the commonest case |
| **Do so if the counter was replaced, or the commit that covers its value is not in the snapshot** | Chosen. A replica shows what was logged anyway, so it always compares |

## A revocation ends the role's session that is in its way
Storing settings apart from the role would leave an open change of password in the way (W3903). The earlier objection to ending the holder was that it harms
innocent sessions. So only a change that takes something away does it, only to sessions whose role loses by it, and only after half a second.
That is not `deadlock_timeout`, whose default of a second would race with a common `lock_timeout`. The same rule covers a database, which `ALTER ROLE … IN DATABASE` claims.
The revoker must also have `CREATEROLE` or the right to signal the session (W8350). `DROP ROLE` ends the role's own sessions, unless this database already shows that it will fail.
A revocation on a table still waits for open DDL on it, as it did on PostgreSQL 18. Ending the holder would end a load that began with `TRUNCATE` whenever its role lost any privilege there.

## Five verdicts
No cure was built for these at first. [A later try](testing/rows-views-and-revocations.md) built one for most of M116.

| Id | PostgreSQL | Verdict |
|---|---|---|
| M116 | After the function was replaced, its index gave row 1 and its table row 2. It gave no row twice | Both are wrong until `REINDEX`, though ours in one more way. Remembering a scan's rows costs sound indexes memory. Marking the index when a function is replaced would have each write of an excluded row read the whole index, and would miss functions that others call |
| W2903 | It answered all three forms at first. One failed with `22P02` after `ANALYZE`, and two with other costs of functions | The order of conditions is open there too |
| N137 | It gave `40001` after an update that changed nothing | We skip the row, as a serial order would. A cure needs a version in each row |
| N154 | After a rewrite, the stable function counted 0 rows of a table that has 1 | Our `40001` is the safer answer |
| N112 | The flood filled 0.4% of its queue, and the listener lived | This is not PostgreSQL's behaviour, but a limit of ours. A flooder with a slow listener looks just like a payment with a hostile listener, so only privileges on channels could choose between them |
