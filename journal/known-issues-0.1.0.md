# The known issues of 0.1.0

These 56 were in the README at commit f064343c, under the ids that tests and [the bugs' entries](bugs/README.md) still use.
[The present ones](../docs/reference/known-issues.md) are fewer: the list had grown from 30 as cases were patched one by one, so the cases were replaced by rules.

**Lost commits**

| | |
|---|---|
| V9 | If three disks of a group are put back to copies that are about a second old, or together with the metadata, on machines that have rebooted, and the node that knows better is away, the volume opens without acknowledged commits. It may raise no alarm. Recovery waits instead if two of them were put back as new folders or new files, as by `cp -a` into an empty folder, `tar` or `rsync`, on a file system that shows a time of birth or an inode's generation. It cannot notice a snapshot of the device, files that are overwritten in place (`cp` onto the old files, `rsync --inplace`), a copy made before this build first ran in the folder, or four old disks. The tests are in `crates/sim/tests/scenarios/doubt.rs` and `crates/protocol/tests/rules/doubting.rs`. |
| W150 | Two old disks are enough for that if a machine's memory is as old as its disk: it was put back to a snapshot too, or the disk ran on another machine meanwhile and is put back with the metadata. A [counter of snapshots](../docs/operate/disks-and-machines.md#disks-and-machines) guards against the first, where there is one. The tests are in `crates/protocol/tests/rules/doubting.rs` and `crates/sim/tests/scenarios/hypervisors.rs`. |
| V2 | If metadata from before storage nodes were replaced is put back, and three replaced nodes of a group return while every node that saw the change is away, the volume can open without the later commits, perhaps with no alarm. That takes one more thing: old disks put back with it; a restore that cannot be seen, as of the store's machine with its memory, or in rare cases of etcd with its old cluster token; or a restore within ten seconds of the replacement, if a cut-off node has just been given to `remove` or still runs beside a namesake, or the store has just been emptied. The tests are in `crates/sim/tests/scenarios/rollback.rs` and `new_seats.rs`. |
| W192 | Any restore is enough for V2 if a database node and the three replaced nodes were all suspended, with their clocks stopped, from before the replacement until the restore, and no wall clock among them has been set right since. Restart the database nodes before such a restore. The test is in `crates/sim/tests/scenarios/rollback.rs`. |
| W723 | If the writer is lost in the ten seconds after three storage nodes are replaced, its successor shows commits that were not yet acknowledged. If the metadata is put back in those seconds too, as in V2, they can be lost after a read or a retry has seen them. The test is in `crates/sim/tests/scenarios/new_seats.rs`. |
| W579 | A database node that is pointed at a clone of the metadata store, while the original runs on, trusts the clone for as long as it hears the writer. If it is then cut off with three nodes of a group and the clone knows of a spare, it opens a second volume. Never let a node reach a running copy of the store. The test is in `crates/sim/tests/scenarios/watches.rs`. |
| V3 | If a storage machine is put back to a snapshot with its memory that is about a second old, the writer is lost too, and all three other copies of the last commits are away for long enough to be replaced, those commits can be lost. Recovery waits instead if the node can read its hypervisor's [counter of snapshots](../docs/operate/disks-and-machines.md#disks-and-machines), which few offer, and which has not been tried on a real one. The test is in `crates/protocol/tests/rules/resuming.rs`. |
| W220 | If the volume opens on old copies, and a right disk is put back that has lost its manifest, the end of its journal and also the small file `manifest-durable`, the loss is not reported as one. Nor may it be if the disk has lost its newest `orders` and also the small file `manifest-outline`, or had not flushed since those orders. Its files are kept, and `status` and the alert `DiskSetAside` say only that they may hold commits, so [look at them](../docs/operate/runbook.md#disksetaside) after such a restore. The tests are in `crates/sim/tests/scenarios/disks.rs`. |
| O1 | A clone of a storage node's whole device or machine that is started with the original's keys and etcd prefix, while the original is down or cannot be reached, is taken for a move. So is a mere copy of its files if it reaches the original's embedded store by another address, or if the two file systems do not both show a time of birth or both an inode's generation, as ext4, XFS and Btrfs do, and its file `identity` happens to get the same inode number. Later commits go to the copy's disk, so keep that until the original has been brought back. The test is in `crates/sim/tests/scenarios/namesakes.rs`. |

**Wrong answers**

To be safe from W592, W656, W658, W705 and W706, do not call a function that writes from inside a larger query: select the rows first, and then call it for each in a statement of its own, as `SELECT pay($1)`.

| | |
|---|---|
| W328 | At `READ COMMITTED`, a row that changed while a statement waited for it is tested against all of an `EXISTS` or `NOT EXISTS`. PostgreSQL often tries only the row that had matched, or none, so the two can return or change different rows. They agree if the condition is written `(…) IS TRUE`. The test is in `crates/server/tests/schedules/locked_joins.txt`. |
| W465 | With grouping sets, an expression is null where the key that it is written from is left out. PostgreSQL 15 shows the value of some row of the group instead, if its planner has changed the expression so that it matches no key: by folding two casts, which may be implicit or a `USING` column's, as in `upper(r)` with `ROLLUP (r)` over a `varchar` joined to a `text`; by another simplification, as of `(n = 2) = false` or `(NOT n = 2)::int` with the key `n = 2`, or of the key `n = 1 OR true` to a constant; or because the key has a correlated subquery. Such another simplification can also make it read a different key. Its `DISTINCT`, sorts and windows overlook the nulls of a constant key. The tests are in `crates/server/tests/server/grouping_keys.rs`. |
| W592 | A volatile function can be called more or less often than in PostgreSQL, or in another order among a query's other calls, which a sequence shows: in a subquery whose only outer column is an unread output of its `WITH`, in `n + f()` where `n` is a null parameter or a null from another part of the query, in a sorted query that has a volatile subquery, a key that reads no column or an outer filter on a volatile key, in a subquery with a `LIMIT` for the rows that an outer filter drops (too seldom, or under `LATERAL` too often), above a locked subquery for the rows that a filter on its volatile sort key drops, in an output of `FOR UPDATE` for a row that is skipped or waited for, or in the defaults of two columns that one `ALTER TABLE` adds, if a user's function draws for them. The tests are in `crates/server/tests/server/volatile_calls.rs`. |
| W593 | A stable function that reads a sequence, in a subquery of an inserted query, can be called earlier than in PostgreSQL: if that query has a volatile output or a clause such as `LIMIT`, or if both the insert and the subquery are in `WITH`. The tests are in `crates/server/tests/server/volatile_calls.rs`. |
| W656 | A subquery in the `FROM` of an `EXISTS` that calls a volatile function, such as `random()` or `nextval`, runs again for each outer row, unless it has a `LIMIT` or meets that row only in equalities with its volatile outputs. PostgreSQL often runs it once, so other rows can match. A call in a later branch of a `UNION ALL` there can be made although PostgreSQL stops at an earlier match. Put it in a `WITH` before the statement. The tests are in `crates/server/tests/server/volatile_calls.rs` and `writing_calls.rs`. |
| W640 | A volatile set-returning call that is written twice in a select list is made twice, where PostgreSQL may make it once, if the statement has a `COLLATE` or both are whole outputs. Call it in `FROM`. The tests are in `crates/server/tests/server/volatile_calls.rs`. |
| W658 | In an `UPDATE` or a `DELETE`, a volatile function in `FROM` whose result is equated with the written table can be called again for each row of a third table, or of the written one if that has a condition of its own and is joined to the function's input. One that pops a queue can then empty it. Otherwise it is called for each input, even if nothing is written for that. PostgreSQL's choice depends on its plan. If the function has effects, call it in a `WITH` that selects just its rows. The tests are in `crates/server/tests/server/volatile_calls.rs`. |
| W616 | If a trigger gives `NEW` or `OLD` a `record`, a query's columns or null, its type may not be PostgreSQL's. `pg_typeof` of a row, and a call that is overloaded for another table with the same columns, can then fail with `0A000`. But if it is first passed on, by `EXECUTE … USING` or from one of the two to the other, they take it for a row of the trigger's table. Another table's row that it holds does not follow an `ALTER` of that table. If the row has other types or another width, comparing a copy of it with the table's row can fail with `42804` or `42846` where PostgreSQL lets an earlier field decide, and some comparisons that PostgreSQL refuses give an answer. Use a variable of a table's row type. The tests are in `crates/server/tests/server/routine_corners.rs`. |
| W673 | A deferred trigger's `STABLE` function always sees the rows that are being committed. In PostgreSQL it may miss those of a statement outside a transaction block, or of another deferred trigger, and so pass an entry that it refuses here. They agree if the function is volatile. The tests are in `crates/server/tests/server/stable_deferred_triggers.rs`. |
| W674 | If a trigger defers a foreign key and then removes the parent of a row that its own statement has written, the commit fails with `23503`, unless the parent is back by then. PostgreSQL may fail the statement itself. The test is in `crates/server/tests/server/early_key_checks.rs`. |
| W705 | In `WHERE pay(id) AND is_due(id)`, conditions that both call a function or have a subquery are tested as written. PostgreSQL tests the cheaper first, as a simple SQL function is, and so calls `pay` for fewer rows. Write the guard first, or use `CASE`. In `FROM due, pay(due.id) WHERE EXISTS (…)` the condition is tested first, where PostgreSQL may call first, and so pay the rows that it then leaves out. Here the call comes first, and pays the rows that the `EXISTS` leaves out, if another table is joined only by its result. Beside an `EXISTS`, it can be repeated for each row of a table that is not joined to its input, or that its result finds if the `EXISTS` is in the call's own `ON` or a table written after the call is joined to its input. A volatile condition before such a call can run for every row of its table, if that is joined by a range, `IN` or `OR`, or to a table written after the call. In a join, or beneath `LIMIT` or `min`, the two plans can also call such a function for different rows, or for many more, as PostgreSQL's own plans do without an index. In such a query, an error like a division by zero (`22012`) may be missed, or raised, for a row that another condition drops. Pick the rows in a `MATERIALIZED` CTE, and call it in the outermost select list. The tests are in `crates/server/tests/server/writing_calls.rs`. |
| W706 | A function that writes is called once where PostgreSQL repeats the call or makes it for a row that it then drops: in `SET` or beside `FOR UPDATE` when another transaction has the row, in a window's argument, in a cursor that moves back, in a subquery before `BETWEEN` or `IN`, and before `> ALL`. It is also called where PostgreSQL can do without its value, as in `f() AND $1`, before `IN` a correlated subquery with no rows, or as an argument that a SQL function ignores. The tests are in `crates/server/tests/server/writing_calls.rs` and `crates/server/tests/schedules/calls_after_waits.txt`. |
| W412 | If a row has had a plain update since the snapshot and then a write under `FOR UPDATE`, `FOR KEY SHARE` gives its newest version. Above `READ COMMITTED` it fails with `40001`, as does a foreign key's check. PostgreSQL does the same, unless that writer used savepoints or had shared the row's lock with another transaction: then it may keep the snapshot's version. The tests are in `crates/server/tests/schedules/key_changes.txt`. |
| W419 | Above `READ COMMITTED`, `ON CONFLICT DO NOTHING` skips its row without PostgreSQL's `40001` if an update changed no value and the snapshot is older than the last 128 MB of commits. If one row has its primary key and another a unique key, and the primary key or an older index was rebuilt, it can check the wrong one for changes. It can give a needless `40001` if the transaction has widened a column. It can still wait for a mere `FOR UPDATE`, and so get `40P01`: if the holder took the lock during a wait for another writer, or by a chance that grows with the number of rows that the holder has written. Also, `ON UPDATE CASCADE` succeeds among rows of one table that the transaction has just inserted, where PostgreSQL can give `23503`. The tests are in `crates/server/tests/schedules/old_snapshots.txt`. |
| W741 | An outer filter that has a subquery, as in `(SELECT f(n) m FROM t FOR UPDATE) q WHERE m IN (SELECT …)`, can lock more or fewer of the rows that it leaves out than in PostgreSQL, and so wait or fail where that does not. Put the filter inside. The test is in `crates/server/tests/server/volatile_calls.rs`. |

**Stops and waits**

| | |
|---|---|
| V6 | After a power cut, if a group has lost two or three of its nodes, recovery waits for them or for `vouch`, though the disks that are left have every commit. So it does after `rebuild-metadata` without two nodes of a group. It cannot tell that from disks that were put back. If only three copies are left, it takes no power cut: a restart of the writer and of one of those three nodes has the same effect. The test is in `crates/sim/tests/scenarios/doubt.rs`. |
| W211 | If three disks of a group are put back to old copies and every process is restarted, the three intact disks wait for `vouch`, though all six nodes answer. The test is in `crates/sim/tests/scenarios/doubt.rs`. |
| V7 | If the metadata is lost together with a zone and a node, just after another zone was repaired or nodes have joined, `rebuild-metadata` refuses the disks that are left, though they have every commit, until it is given `--disks-suffice`. The test is in `crates/protocol/tests/rules/rebuilding.rs`. |
| V15 | If every storage node is restarted on an empty folder, one after another, so that small groups are copied over but a large one is not, neither set of folders opens the volume by itself. Keep both sets. If nothing was committed meanwhile, `rebuild-metadata --disks-suffice` opens the real disks. The test is in `crates/sim/tests/scenarios/disks.rs`. |
| W142 | If a group is left with three copies, and the metadata store restarts or holds an election while no database node is running, or none can reach it for ten seconds, the volume waits for a fourth node or for `vouch`. Losing the writer, a node, and a zone that has etcd's leader and every replica is enough, so run database nodes in all three zones. The test is in `crates/sim/tests/scenarios/rollback.rs`. |
| W502 | If the writer's writes to the metadata store time out while nodes or groups change, one lands late, and the writer is lost with a zone and a node before it has written again, a database node that has just started waits for a fourth copy or for `vouch`. `status` then says that the store restarted unseen, though it did not. The test is in `crates/sim/tests/scenarios/rollback.rs`. |
| W506 | If the metadata store has restarted and no writer has confirmed it, a database node that first hears the writer while its own claim is under way does not count that as watching the store. If a group is then left with three copies, the volume waits for a fourth or for `vouch`, even after the node restarts. Simulator seed 16007372 shows it. The test is in `crates/sim/tests/scenarios/rollback.rs`. |
| W730 | If the metadata store is put back to an old copy, the right one is then brought back, and the writer is lost just then, a replica that saw the old copy still doubts the store. If a group has only three copies, the volume waits for a fourth or for `vouch`. Simulator seed 778 shows it. The test is in `crates/sim/tests/scenarios/watches.rs`. |
| W577 | While every call to the metadata store takes over a second, a recovery in a new process can begin again and again. From about 2 s on, any recovery rarely ends. It goes on by itself once the store is faster. The test is in `crates/sim/tests/scenarios/watches.rs`. |
| W504 | If the metadata is put back to a copy made in the middle of a failover, and the node that was then taking over, since paused and deposed, records its cut on that copy, nodes can stop and say that acknowledged commits were lost, though none were. Put the current metadata back **before** any `acknowledge-loss`: until then it is the disks with the commits that report. Restart the database nodes before a restore. The test is in `crates/sim/tests/scenarios/rollback.rs`. |
| W262 | If a zone and a node are lost, and the writer reaches those storage nodes that are left but neither the metadata store nor any replica, commits wait until one of those links is mended or the writer is stopped. They also wait for its link to the store if one of the three has restarted meanwhile, since a successor would need `vouch`. The test is in `crates/sim/tests/scenarios/handover.rs`. |
| W261 | The volume remembers every failover, and each makes later ones a little slower. On a busy machine a switchover took 2 s after 50,000, and a start 90 s after 200,000. Past about a million the volume does not open. Do not leave a writer crashing and restarting for days; only a dump into a new cluster starts the count again. The test is in `crates/protocol/tests/rules/sizes.rs`. |
| W162 | If small commits keep changing the pages that a very large transaction changes, about as fast as its commit can prepare them, all later commits wait while the writer reads and merges those. The test is in `crates/engine/tests/engine/large.rs`. |
| W180 | A request that arrives in the middle of a crowd of statements that compute without a pause waits some milliseconds for each of them, which is seconds among 600 on two busy cores. One that arrives behind the crowd does not wait. |
| K2 | A metadata store that fails in the moment after a successor has claimed stops commits until it returns, and one that is emptied then needs `rebuild-metadata`. The test is in `crates/sim/tests/scenarios/handover.rs`. |
| W725 | If a database node and three storage nodes are silent, commits can wait ten seconds after a change of seats, or after a node that has just started becomes the writer. If the metadata store fails in those seconds, they wait until it returns. `remove` nodes that are gone for good. The test is in `crates/sim/tests/scenarios/new_seats.rs`. |
| W220 | A disk keeps its layers if it has lost its manifest, or the only `orders` that name some segment, and the writer has changed since it last ran, or if it has lost its record of the last epoch, as with both `orders` files. If it was over half full, its node's repair waits until you [move or delete them](../docs/operate/runbook.md#a-former-disk-is-set-aside), and `status` says so. The tests are in `crates/sim/tests/scenarios/disks.rs`. |
| W133 | A disk that is too full to write what a `DROP` leaves of its segments is not emptied by that `DROP`. Something else may have filled it, or the volume itself: room is kept on only four copies of a group, so up to two that are smaller than the rest, or behind with their merges, can run out. Their groups then commit on the other copies. If something else has filled three, or a third is lost, writes stay refused or wait. Grow the disks or replace their nodes. The tests are in `crates/sim/tests/scenarios/room.rs`. |
| W245 | Repair waits if fewer than three of a group's disks can store a note of it, as when four are full to the last block on Btrfs or ZFS, or one is after the loss of a zone and a node. Make a little room on them; new nodes alone do not help. The test is in `crates/sim/tests/scenarios/disks.rs`. |

**Refusals and untruths**

| | |
|---|---|
| W131 | On nearly full disks one `DELETE` of very many scattered rows gets `53100`, so [delete in batches](../docs/operate/runbook.md#diskfull). Any `DELETE` gets it while storage's reserve is used up, as by other files. `DROP` and `TRUNCATE` go on. The tests are in `crates/engine/tests/engine/room.rs`. |
| W580 | The room of scattered deleted rows comes back once storage has less spare than a quarter of what it holds and writes pause for a minute or so, or once it has none spare. Until then, an insert that is larger than what is spare stays refused (`53100`). Pause the writes, or send it in smaller parts. The test is in `crates/sim/tests/scenarios/room.rs`. |
| U12 | An update that waits to change a key can deadlock (`40P01`) with a holder of `FOR KEY SHARE`, where PostgreSQL does not, if the new key comes from a sequence, a user's volatile function or a subquery that locks rows, or is generated by a user's function. |
| Q13 | A computed column of a view or a `WITH` query can fail, as by a division by zero, for a row that a `CASE` keeps it from, if that `CASE` is in a `WITH` query inside a subquery. |
| U16 | A cancel can wait for one pass over a very large value, as in `to_json`, a cast to `jsonb`, or an error that quotes it. |
| W104 | Once its table has gained or renamed a column, a view that groups by a primary key is dumped in a form that Ledgerline restores and PostgreSQL refuses (`42803`), if it has an alias on a join or an inner star over two columns of one name, or has a star and was made by an earlier build. |
| W64 | After DDL that changes over 256 objects, or over 64 commits of DDL while a node was idle, a node that needs over 5 s to read the catalog refuses logins (`57P03`) until it has. The test is in `crates/server/tests/server/catalog_size.rs`. |
| W285 | A storage node that finds damage while its disk is quite full, and restarts before there is room, forgets it. `status` shows no damage until that block is read again, within about a day. No bad block is served. The test is in `crates/storage/tests/node/bad_blocks.rs`. |
| W617 | A routine's bound cursor, as in `c CURSOR FOR …`, is closed when the routine returns, so the client's `FETCH c` gets `34000`. PostgreSQL 15 leaves it open under that name. Use a `refcursor` that is declared with a name. The test is in `crates/server/tests/server/routine_corners.rs`. |
| W619 | If a routine leaves a cursor over a write open and unread, the client's first `FETCH` gets `0A000` after any session's DDL, or if the role or a setting such as `search_path` has changed since the `OPEN`. That includes the change back when a `SECURITY DEFINER` routine, or one with a `SET` clause, returns. The test is in `crates/server/tests/server/routine_corners.rs`. |
| W414 | Under a session's own open cursor or portal, its DDL gets `55006` even if the query has `WHERE false`, unless that is a plain query of one table. After it has indexed or rewritten a table, a stable function that the cursor calls gets `40001` on reading it, which no retry cures. PostgreSQL runs both. Close the cursor first. The tests are in `crates/server/tests/schedules/tables_in_use.txt`. |
| W742 | A subquery cannot read a whole row that is a key of `GROUP BY`, and fails with `42803`. Group by the primary key too. So does an outer-joined subquery's row that is converted to a table's type, if only its columns are grouped. The tests are in `crates/server/tests/server/grouping_keys.rs`. |
| U63 | The forecast in `status` of the wait after the loss of a zone and a node ignores slow links. |

The fixes do not repair what an earlier build stored wrongly; the [changelog](before-0.1.0.md) says what to look for. On a volume that an
earlier build made, a stranger can also still [tell which roles exist](../docs/operate/security.md).
