# The changes that led to 0.1.0

This was the changelog of release 0.1.0, commit f064343c. It lists each change since the unreleased builds, which it calls
"earlier builds". If one of those wrote your volume, it says what to look for: the fixes do not repair what was stored wrongly.

## Breaking
- The wire version is now 9, as messages and stored fields have changed. To upgrade from a build with version 6, 7 or 8, **stop every
  node, then start the new build.** Its volumes open as they are. There is no way back, except by `pg_dump` or a copy of every folder
  and of the metadata store: the new build stores fields unasked that the old one refuses.
- **After a power cut, recovery needs five copies of every group, where it needed four.** A cluster that comes back without a zone, or
  without two nodes of a group, waits for one of them or for `ledgerline vouch`, and `status` says which. With one node missing it opens 3 s later.
  Before, two disks that had been put back to old copies could lose acknowledged commits. Restarted processes still need only four copies, as
  each storage node keeps a [local mark](../docs/operate/disks-and-machines.md#disks-and-machines) in `/dev/shm`. Containers need a mount for that.
- A storage node whose files were copied to another folder no longer starts at a new address until the file `origin` is removed from it.
  Such a copy could take the place of an original that was switched off. A cluster whose embedded metadata store has a new address too is exempt.
- **A group with two or more data folders that were put back from copies needs all six nodes, or `vouch`, for its first recovery,** if a third
  disk restarted unseen as well. Three such folders could lose acknowledged commits. A storage node's folder has a new file, `surroundings`.
- Both of those rules now also notice files that were copied into the emptied old folder, or by `tar` or `rsync`, and copies on ext4, XFS and Btrfs
  where no time of birth is shown. `surroundings` gains a field unasked, so an earlier build refuses a folder in which this one has started.
- The wire, metadata, disk and catalog versions had all been raised before that. A volume made by a yet earlier
  build is refused: dump it with that build, and restore it into a new cluster.
- A literal such as `'now'`, `'today'` or a `timestamptz` without an offset is now read once in a prepared statement, and once for each
  session in a PL/pgSQL routine, as in PostgreSQL. It used to be read at each run. Write `now()` or `current_date` for that.
- **Every read now waits for a round trip**: to storage on the writer, and to the writer and on to storage on a replica. If a
  virtual machine's clock stood still during a pause, a deposed writer or a replica could answer from a state of any age. A
  replica that hears no writer now holds requests, for up to a second, where it used to answer them. A cancel or a timeout ends that wait.
- **After the loss of a zone and a node, commits now wait about eleven seconds longer if a database node is silent too,** and need the metadata store to answer after that.
  So does a writer that has only just started, if a database node and three storage nodes are silent. `remove` nodes that are gone for good.
- A whole row that a trigger assigns to `NEW` or `OLD` now keeps its own names and types, as in PostgreSQL. It was converted to the table's, and so could be stored rounded.
  Returning such a row fails with `42804` unless its types are the table's, and after `NEW := ROW(…)` the fields are named `f1`, `f2` and so on. Write `ROW(…)::the_table` for the old meaning.
  Another table's row keeps its type, so `pg_typeof` and overloaded calls go by that. Where the type is not known and could decide, they fail with `0A000`.
- As in PostgreSQL, `DISCARD ALL` fails with `25001` after another statement of a pipeline, unless that one commits by itself.
- As in PostgreSQL, a cursor whose `FETCH` has failed gives `55000` until it is closed, `RETURN QUERY` of a write without `RETURNING` fails with `42601` before it runs,
  and in a function `f(a)` with a row variable `f`, `f.a` no longer reads the parameter. A variable of an inner block `<<f>>` is no longer taken for a field of such a row.
  An inner variable without fields no longer hides those of an outer row that has its name.
- In PL/pgSQL, assigning to an element from a query that gives no row now fails with `0A000`. It made the element null, where PostgreSQL makes the whole variable null.
- `COPY` dropped whatever followed a binary file's trailer, and a last CSV value of `\.`. As in PostgreSQL, the first now fails with `22P04`, and so does data whose lines do not all end alike.
- A statement that writes a child in `WITH` and then removes its parent fails with `23503`, as in PostgreSQL. The key's action used to take the new child too.
- If one part of a statement changed a key and another deleted that row by a cascade, its children went unchecked. That now fails with `23503` where it does in PostgreSQL.
- As in PostgreSQL, a grouped query may read a whole row only if that or its primary key is grouped (`42803`); stored views are still read, except one that reads `(o).a` of an outer-joined `o` and groups only by `o`.
  One form that PostgreSQL accepts is now refused too (W742). `(o).a` of an outer join's missing row no longer makes a group of its own.
- As in PostgreSQL, `BETWEEN` refuses a set-returning call with `42804`, except in a view that is already stored.
- These rare forms could give another answer than PostgreSQL's, and are now [refused](../docs/develop/sql-support.md#what-is-refused) with `0A000`: a volatile key that differs from an output or another key only in casts,
  `COLLATE` or spelling; some volatile calls whose values `OVERRIDING USER VALUE` discards; one `ALTER TABLE` that fills two new columns from one sequence; and
  grouping sets in which a `COALESCE` that begins with a literal makes an expression read another key.
- A function that writes is now called for other rows in several kinds of query, as a rule those for which PostgreSQL calls it. Above all, a condition such as `NOT EXISTS` is tested before the call.
  Fixed has each kind.
- Other entries under Fixed also make a statement or a stored definition fail that used to run, and name its error. Look there for `LOCK` in a pipeline, `ON CONFLICT` and `RETURN` in PL/pgSQL,
  `NULLIF` of a date, `"char"`, comparisons of records, `USING` columns and grouping sets.

## Security
- A stranger could tell which roles exist by comparing the salts that two nodes offered. New volumes keep a secret that prevents it.
- A stranger who flooded `/metrics`, or the node port with handshakes, could stop commits and depose the writer.
- `bench`, `audit record` and `demo` could be made to send the superuser's password in clear to whoever held a node's port.
- A function's settings could hide statements in the text of `pg_get_functiondef`. They are now quoted, and a function or a
  role cannot be given a setting whose name PostgreSQL would refuse.
- A view could hide statements in the name of a window or an argument, which ran when its dump was restored. Stored SQL is
  now parsed again, and refused unless it says the same. Views that were made earlier keep their text.
- A role that could create functions could take over the defaults of a procedure's parameters, and run code as its caller.
- Any role could store a definition of over 4 GB, after which nobody could log in to any node again. A definition now takes
  at most 32 MB, and only a superuser can take all of them together past 256 MB (`54000`).
- Parsing, planning and built-in functions are charged to `client_memory_mb`, so many large statements at once fail with
  `53200` and do not exhaust a node's memory.
- Any role could exhaust a node's memory with one short request, or run a statement that no cancel or timeout stopped.
  There are a few [new limits](../docs/reference/limits.md).
- A role that owned a table or a materialized view could become superuser, and a role with only `UPDATE`
  on a table could read it. These and several smaller faults are mended: see [security](../docs/operate/security.md).
- `CREATE EXTENSION` needs `CREATE` on the database, a new index needs it on the schema, and `LOCK` on a
  view needs the right to lock its tables, as in PostgreSQL.
- A thousand statements that computed at once could hold up commits for a minute and depose the writer. They now take turns.
- A stranger who flooded the SQL port with TLS handshakes could all but stop commits.
- Any role could use up the OIDs, after which nothing could be created. The counter now goes round, also on a volume
  where it had run out.

## Added
- The alert `DiskSetAside`, and a problem in `status`, tell of a former disk's files that may hold commits which the volume lacks. The cluster still counts as healthy.
- `status --json` has `writable_is_known`, which tells a cluster that has stopped from one that could not be asked.
- `ledgerline_commit_stage_seconds` times each stage of a commit. The console and `status --json` show the writer's.
- Fleets of hundreds of storage nodes get fewer, larger batches when they are slow to answer.
- A storage node reads about one block from its disk for a page, with many reads in flight, and starts without
  reading its layers. New settings: `storage_cache_mb` and `direct_reads`. New metrics: `storage_disk_reads`,
  `storage_disk_read_bytes` and `storage_reads_shed`. This raises the disk version.
- An `UPDATE` of many neighbouring rows works a leaf at a time, for under half the processor time.
- Page reads no longer add to an overload of storage: they are bounded for each storage node, and hedges have a budget.
- A cache far smaller than the data keeps inner pages and hot tables. A replica keeps the pages that the writer changes
  often even when its cache is full, so it takes over warm.
- `status` says how long commits would wait after the loss of a zone and a node.
- Layer files have parity, so a node rebuilds a bad block by itself. The scrubber reads the medium, finishes
  within a day, and keeps its place across restarts.
- When storage is nearly full, statements that grow the volume fail with `53100`, and `DROP` still works.
- After `40001`, a connection's next transaction reserves what the last one lost on, so that a busy row
  or range starves nobody at `REPEATABLE READ` or `SERIALIZABLE`.
- DDL on unrelated objects runs side by side, and temporary objects make no other session plan again.
- `client_memory_mb`: one budget for the memory that clients cause, beyond which a statement fails with `53200`.
- `snapshot_log_mb`: a snapshot that holds back more log is ended. `status` and the alert `OldSnapshot` show it first.
- A plain `pg_restore` loads tables of over 1 GB.
- `SET ledgerline.early_results = on` returns the rows that a transaction has locked for writing without waiting
  for storage. Read [what a client must then not do](../docs/develop/transactions.md#early-results).
- Inside a transaction, a read no longer waits for a busy row that an earlier statement updated.
- [Commutative columns](../docs/develop/transactions.md#commutative-columns): increments of a hot row run side by side, within their
  checks. `bench` has `--commutative` and `--delay-us`.
- Rows are logged without reading their leaves where that can be proved safe, so inserts into a table far
  larger than the cache seldom wait for storage. This raises the catalog, disk and wire versions.
- `bench --rides` loads an aged ledger, `--uuid-keys` adds a random unique key to it, and `--check recent` checks it
  without reading its history. Loading rows in key order is about 1.5 times as fast.
- `status`, `/writer`, `/replica` and the alerts judge a node by a login through its SQL port and by the
  wait of its oldest commit. New alerts: `LoginsFailing` and `MetadataLost`. `MetadataUnreachable` fires for each node.
- A writer hands over by itself if it cannot reach the metadata store, or is `last_resort`, and a better node follows it.
- The writer puts an emptied metadata store back. `rebuild-metadata --lost` does without disks that are gone.
- PostgreSQL's predefined roles, and views with `security_barrier` and `security_invoker`.
- `ledgerline verify` checks, online, that each index equals its table and each constraint is true.
- A storage node that returns with commits which a restore has lost keeps them and raises an alarm
  (`CommitsLost`), until `ledgerline acknowledge-loss`.
- Metadata from before a failover no longer stops a running writer, and `status` names it (`OldMetadata`).
- The embedded metadata store refuses a file that was cut short. Earlier builds cannot read its new files.
- The catalog, the metadata, a storage node's small files and control messages have tagged fields, so a
  later build can add a field without a dump and a restore.
- The repository holds samples of the formats, which every build must read.
- Messages that do not decode are logged, and counted in `ledgerline_undecodable_frames_total`.

## Fixed
- A storage machine that is put back to a snapshot with its memory now counts as rebooted, if its node can read the hypervisor's
  [counter of snapshots](../docs/operate/disks-and-machines.md#disks-and-machines). One or two such machines could lose commits (V3, W150), and without a counter still can. It has not been tried on a hypervisor.
- A named cursor that a deferred trigger left open could still be read after the commit.
- A trigger that ran `SET CONSTRAINTS` made the other triggers that were due run inside it and out of order, or not until the commit. Check what such triggers stored, as running balances.
- As in PostgreSQL, a `BEFORE INSERT` trigger sees what an earlier one assigned to a generated column.
- With grouping sets, an expression over a key such as `coalesce(1, n)` has PostgreSQL's value in a total.
- A batch such as `(SELECT … LIMIT 3 FOR UPDATE SKIP LOCKED)` inside a correlated `EXISTS` was picked again for each row, so an `UPDATE` or a `DELETE` could take the whole table.
  So could one that took a batch for each row of another table, with `LATERAL` or a function. A function that removes what it returns still can in some joins (W658).
  Check what such statements wrote under an earlier build.
- A volatile subquery in the `FROM` of an `EXISTS` is computed once, as in PostgreSQL, and not for each outer row, if only its volatile outputs are equated with that row.
- An interval's default is fitted to its column when it is set, so it no longer changes when the column is widened.
- A key that one `CREATE TABLE` declares twice is made once, under the first name given. One that differed from another only in `INCLUDE` was left out.
- As in PostgreSQL, a filter on a stable function's result keeps a subquery's `FOR UPDATE` off the rows that it leaves out.
- As in PostgreSQL, an output that is written with a volatile sort key reads that key: `SELECT random() < 0.5 … ORDER BY random()` draws once for each row. More calls beside a sort, a set, `OFFSET`, `GROUP BY` or an
  insert's defaults are made in PostgreSQL's order.
- As in PostgreSQL, `SET a[f()] = g()` computes the subscripts before the value.
- `INSERT … SELECT`, and `VALUES` of several rows, drew a row's defaults before some of its given values, so `lastval()` or `currval` there could give the new row's own id.
  `SET` computed its values as written, and not in the table's order as PostgreSQL does. Check the references that an earlier build stored by such statements.
- **A function that writes ran although a condition that reads no row was false,** as in `WITH p AS (SELECT pay()) … FROM p WHERE NOT EXISTS (…)`, and did not run
  in such a condition if no row reached it. The condition is now tested first, as in PostgreSQL. Check what an earlier build wrote by such statements.
- **`FROM due, pay(due.id) WHERE NOT EXISTS (…)` called the function for the rows that the condition left out,** and so did a volatile condition such as an advisory lock.
  Those conditions are now tested first, except in some joins (W705). Check what an earlier build wrote by such statements.
- A function that writes, in a view's or a subquery's select list, ran for rows that a condition on another computed column left out. Inside `(SELECT f())` it did not run if nothing read its value.
- As in PostgreSQL, `(f(), g()) IS NULL` stops at the first field that decides it, and `f() IN (…)` does not call `f` if an uncorrelated subquery has no rows.
- As in PostgreSQL, `f() AND false` and `f() OR true` do not call `f`.
- With `ROLLUP`, `CUBE` or `GROUPING SETS`, a function that writes ran once for each set if it was an aggregate's input. It now runs once for each row.
- As in PostgreSQL, `NULL + f()` does not call `f`.
- As in PostgreSQL, a plain volatile subquery runs once if its outer columns are only in outputs that nothing reads.
- As in PostgreSQL, a volatile function beside a set-returning one in a select list is called once more when each set ends.
- In PL/pgSQL, `FOUND` and `ROW_COUNT` were stale after a caught failure of `INTO`, such as `no_data_found`. As in PostgreSQL, an expression with a subquery now sets `ROW_COUNT`, and an inner `DO` does not.
- In a procedure or a `DO`, a `CALL` inside a loop ran the rest of the loop's query at once, so its functions and row locks missed what the calls wrote.
- `COMMIT` and `ROLLBACK` in a routine now close its cursors, and fail with `55000` inside a loop over a write, as in PostgreSQL. Such a loop went on over rows that had been rolled back.
- A PL/pgSQL cursor stays open after a `FETCH` whose row does not fit its variables. One over a write makes that at its first `FETCH`, and not at its `OPEN`.
- `RETURN QUERY` keeps the rows that a query or a write gave before an error that the function catches.
- `RETURN QUERY EXECUTE` of several statements returned only the last one's rows. As in PostgreSQL, each now adds its rows, and fails if it is of a kind that returns none.
- A loop over a write no longer keeps DDL off its table, and the row that a statement's trigger returns is no longer checked.
- In PL/pgSQL, `ON CONFLICT (id)` fails with `42702` if a variable is named `id`, as in PostgreSQL. Name the constraint, or write `#variable_conflict use_column`.
- In `RAISE` and in handlers, the code `00000` and the names that stand for two codes, such as `null_value_not_allowed`, mean what they do in PostgreSQL.
- `RETURN` of a row whose fields have other types than the result's fails with `42804`. They were converted by position, and so could be rounded.
- `EXECUTE 'SELECT … INTO x …'` fails with `0A000`. It made a table named `x`.
- In a function `fee(amount)` with a row variable `fee`, assigning to `fee.amount` changed the parameter. In a SQL function that name now means the parameter, as in PostgreSQL: rebuild an index on such a function.
- A null row variable stays null after a failed assignment to one of its fields.
- A database node that was paused while it read the metadata could trust a copy that was put back up to twenty seconds later, where the limit is ten.
- The node that made a volume, if it was paused before its first lease, could later open old metadata without acknowledged commits.
- A database node that was paused as it took over could apply an earlier `vouch` to metadata that was put back meanwhile, and open without acknowledged commits.
- A database node that started in the middle of a restore of the metadata could make a new volume. That could excuse the old metadata that was then written over it, which opened without acknowledged commits.
- A replica that had watched another node's recovery change an old copy of the metadata could open that copy without acknowledged commits.
- So could a database node that had been cut off, if it read the true metadata just before that was put back.
- A replica that first heard the writer just as it began to take over could open old metadata without acknowledged commits.
- A replica that had heard the writer, but missed its map of the volume, could take over on old metadata and open without acknowledged commits.
- A database node that was paused while it tried a second time to make the volume could open it on restored metadata, without later commits.
- A recovery with three copies began again and again while each call to the metadata store took about 1.5 s.
- Metadata that was put back within ten seconds of three storage nodes being replaced could open the volume without later commits. The wait that prevents this is under Breaking, and V2 and W723 are what is left.
- A replica that had found the metadata store to be an old copy could trust it again, and lose commits, once another node had changed its layout often enough.
- If a storage node's registration was put back to that of a running clone, the clone could take the place of the running original.
- A copy of the metadata from before a writer had run on a new or rebuilt store could open the volume without acknowledged commits. So could old keys, if a database
  node started while they were written into an empty store. **A restart of such a store now counts like that of any other:** three copies of a group are then too few, short of `vouch`.
- After old metadata was put back, a storage node that restarted could be ignored by the writer until it restarted again.
- Above `READ COMMITTED`, `ON CONFLICT DO NOTHING` on a unique key other than the primary one gets `40001` if its row has changed since the snapshot.
  On any key, an update that changed no value now counts too, as in PostgreSQL.
- `ON CONFLICT DO NOTHING` on the primary key as a rule no longer waits for a mere `FOR UPDATE` or `FOR SHARE` of its row, which could end in `40P01`.
- Inside a transaction block, the count of an `INSERT` that stored some rows and skipped others by `ON CONFLICT` could be sent before the rows in its way were
  durable. It now waits as a query does. So does a `40001` that could, in a rare race, tell of a commit too early. The block's `COMMIT` always waited.
- The `40001` of a `SERIALIZABLE` transaction's `COMMIT` waits until the commit that overwrote its read is durable.
- Above `READ COMMITTED`, `DO NOTHING` on any unique key waits for an open update of its row, and of two rows in its way checks that of the older index, as in PostgreSQL.
- In a pipeline without `BEGIN`, a query that is only bound no longer makes `VACUUM`, a concurrent build or a routine's `COMMIT` fail, and a `WITH HOLD` cursor
  outlives such a `COMMIT`. As in PostgreSQL, those statements end the bound portals, and **`LOCK` is refused there** (`25P01`).
- A cursor's stable function may read a table that its session has truncated since, and a plain query of one table with `WHERE false` reads nothing and keeps no DDL out.
- Old metadata that was written into an empty store without the key `confirmed` could open the volume without acknowledged commits. Builds with
  wire version 6 did not write that key, so three copies of a group are too few for the first start after an upgrade from one, short of `vouch`.
- A storage node on a file system that reports no size, such as ramfs, took it to be full.
- Metadata that was copied while commits were stalled on three copies could later open the volume without acknowledged commits. A stall is no longer
  recorded, so it ends without the metadata store again. **A restart of the writer and of one of the three during such a stall needs `vouch`,** unless a fourth copy
  returns. So let such a stall end before upgrading.
- An overload that would break a stored `'f'::regproc` is refused.
- An `UPDATE`, a `DELETE` or a `TRUNCATE` ignored a foreign key that its own trigger added to refer to the table, and could leave an orphan.
- A deferred `MATCH FULL` key refused a partly null row at once, and not at the commit.
- `ON UPDATE CASCADE` and `SET NULL` left an orphan if the child's trigger kept the old key. They now fail with `23503`.
- `ON UPDATE CASCADE` left an orphan if the child's column rounded or cut the new key back to the old one.
- Comparing a function's `record` with one whose fields have other types gave a wrong answer. It now fails with `42804`, as in PostgreSQL. Sorting, grouping or searching records whose fields are unknown or unlike is refused with `0A000`, also in an earlier build's view, check or function: replace it.
- A value of the one-byte type `"char"` that is not ASCII sorted wrongly, and is now refused with `0A000`. An earlier build's check, default or index that makes one now fails the statements that use it: drop it.
- `NULLIF` of a `date` or a `timestamp` took the type of its second operand. Views, indexes and other definitions that an earlier build stored keep that meaning. A new one is refused with `0A000` until one operand is cast, also when a dump is restored. So is an `IMMUTABLE` function's quoted body, old or new, and whatever that calls or executes, since an index may hold its results. No handler inside the function catches the refusal, and writes to a table with such an index fail until the first operand is cast to the second's type. **If you index your own functions, run `ledgerline verify` after the upgrade** to find them.
- An inner join's `USING` column showed `1` where PostgreSQL shows the other side's `1.00`. An earlier build's view that selects such a column and groups by the left table's now fails with `42803`: replace it, before any dump.
- `COPY`'s text format dropped a carriage return that was escaped by a backslash at the end of a line.
- A condition on the result of `EXCEPT` that tells `1.0` from `1.00`, or `1 day` from `24 hours`, could bring back a row that was cancelled.
- `GROUP BY id, ROLLUP (n::bigint)` showed a null for the plain `n`, which depends on the primary key `id`.
- Grouping sets took `n` and `n::bigint`, or a `varchar` and its cast to `text`, for one key, or read one for the other. They also took a `USING` column for the side that it is converted from. An earlier build's view that relied on either may now fail with `42803`, as in PostgreSQL: replace it, before any dump. A query or view with both a `USING` column and the cast that it stands for among such keys had wrong rows, and now gets `0A000`.
- A full join's or converted `USING` column may now be grouped by its sources, where it got `42803`. [Three rare forms](../docs/develop/sql-support.md) get `0A000`. Two of them, with grouping sets, could give wrong rows, and now fail in an earlier build's view too.
- `string_agg(DISTINCT c, ',' ORDER BY c)` of a `char(n)` failed with `42P10`.
- An aggregate that sorts by its own volatile argument, as in `percentile_cont(0.99) WITHIN GROUP (ORDER BY random())` or `array_agg(DISTINCT f() ORDER BY f())`, computed it twice, and so gave a wrong value, order or duplicates.
- With grouping sets, `nullif(k, 'x')` could give `'x'` where a set left out the key `k = 'x'`.
- An uncorrelated volatile subquery that was both an aggregate's argument and its sort key ran twice, and got `42P10` with `DISTINCT`.
- With a constant among the keys of grouping sets, as in `SELECT 1, count(*) + 1 … GROUP BY ROLLUP (1)`, every other use of that constant was null where the key was left out, and `HAVING` could drop such rows.
- An aggregate's volatile sort key was computed once where PostgreSQL computes it twice, or the reverse, if it had a `COLLATE` or repeated an earlier key. One that differs from an argument only in inner casts, `COLLATE`s or aliases now gets `0A000`, also in an earlier build's view.
- Grouping sets in which a cast of a cast or a constant condition makes PostgreSQL read another key now get [`0A000`](../docs/develop/sql-support.md), also in an earlier build's view.
- With grouping sets, `d IS NOT NULL`, `NOT n = 2` or a correlated subquery was null where the key `d IS NULL`, `n = 2` or that subquery was left out, though its columns were there. If they are not, an output that is such a negation now gets `0A000`, as does `DISTINCT ON` a constant that is left out, also in an earlier build's view.
- Once a statement had been repeated a few times, a subquery with a literal could keep its value where a grouping set left it out, and a volatile sort key with a literal could be computed twice.
- A volatile key of a window, as in `WINDOW w AS (ORDER BY random())`, was computed anew for each function and output. It is now computed once, also if it has a string or a subquery.
  A query that locks rows shows the volatile value that it sorted by, unless the row changed.
- `SELECT (f()).*` called a volatile set-returning function once for each field, so a row could mix several calls, and its writes were repeated. It is now called once, as in PostgreSQL.
- `DISTINCT ON` kept several rows for one key if `GROUP BY` had a set-returning call and the select list had another.
- A subquery that read a `tableoid` which a grouping set left out saw its value and not null. That now gets `0A000`, also in an earlier build's view.
- `ARRAY[x]` of a subquery's array column that had to be cast, as from `varchar[]` to `text[]`, could be malformed and compare wrongly.
- `accept-tear` also applied to a later, worse tear at the same position. After a rebuild, `status` now says to try a second one first.
- A condemned disk with the last copy of a commit was erased if it was damaged, or had not yet learnt that the commit was durable. A
  damaged disk now reports lost commits as a whole one does. Files that the volume may lack are [set aside](../docs/operate/runbook.md#a-former-disk-is-set-aside),
  which `status` and `ledgerline_storage_set_aside_disks` show. Those that cannot be judged stay even if repair needs their room, and `status` then says what to do.
  They also stay while the metadata is an old copy that lacks the disk's seats, or a later failover, and if the disk has lost the `orders` that gave it a segment.
- A disk that had lost its manifest and the end of its journal did not report that the volume had opened without its commits. Each flush now copies the durable
  point to a small file, `ID-manifest-durable`, which costs two more fsyncs. A disk that had lost its newest `orders` could miss the loss too,
  so a flush keeps an outline of them in `ID-manifest-outline`. No format version rises. See W220 in the known issues for what remains.
- An `UPDATE`, `DELETE` or `FOR UPDATE` could wait for ever behind clients that shared the row without a gap, as new children share their parent.
- A query in a portal saw writes that were made between its Bind and its first Execute. It now reads as of the Bind, as in PostgreSQL.
- At `READ COMMITTED`, a query with `FOR KEY SHARE` could show half of a transaction that committed while it ran. It also missed what had
  been written under `FOR UPDATE` since its snapshot. It now gives PostgreSQL's answer, which above that level is `40001`.
- After such a write, `FOR KEY SHARE` did not wait for a further update that was still open, and above `READ COMMITTED` a foreign key accepted a child
  of that row. The child now fails with `40001`, as in PostgreSQL. So it does if another of the parent's unique keys has changed since the snapshot.
- If a foreign key referred to a unique key other than the primary one, a new child and a `FOR UPDATE` of its parent did not wait for each other.
- A write in a named portal went to another schema's table or function if `search_path` changed between its Bind and its Execute. It now fails with `0A000`.
  So it does if its session's DDL has hidden one of its names meanwhile.
- A write that was bound to a portal could still be executed after a routine had ended its transaction.
- A pool could keep a connection to a former writer for good, if it had logged in just before that node was promoted.
- A view's computed column no longer fails for a row that a `CASE` or a `WHERE` inside a subquery keeps it from.
- A request that arrived behind hundreds of statements that compute without a pause waited some milliseconds for each of them.
- A cancel or a timeout no longer waits for the quoting, encoding or digest of one very large value.
- An update that takes a key from a subquery or a stable function, or calls functions only for other columns, no longer deadlocks with a holder of `FOR KEY SHARE`.
- What a statement's `AFTER` triggers deferred to the commit ran before what the statement itself had deferred. The order is now PostgreSQL's.
- In PL/pgSQL, `j[1] := …` on a null `jsonb` made an object and not an array, and a text subscript of a `record`'s `jsonb` field was read as a
  number. A `CASE` statement took the first of several values without an error.
- A `RETURN …` or `BEGIN ATOMIC` body that multiplies no longer blocks `ADD COLUMN`, and a column named `at` can change its type under a check.
- After DDL a node reads only the objects that have changed, so a large catalog no longer keeps logins out each time.
- Sequences skip no values after a switchover, `down` or the orderly stop of a writer.
- PostgreSQL can restore the dump of a view that groups by a primary key, after its table has gained or renamed a column.
- A foreign key from `text` to `name` accepted a long value that only began with a parent's key.
- A function that a `RETURN …` or `BEGIN ATOMIC` body or a materialized view calls can be overloaded. The refusal could fail a restore.
- A `RETURN …` or `BEGIN ATOMIC` body that took a table's rows as a parameter or from a function, and a view with column aliases on a join
  or on a function `WITH ORDINALITY`, could read another column after `ALTER TABLE`. They now keep their columns, or the DDL is refused.
- `status` said healthy while storage nodes knew of layers damaged beyond parity, so an operator could go on to replace the only
  sound copies. It is now degraded until they are repaired. The metric `ledgerline_storage_damaged_segments` counts them.
- **Confirmed commits could be stored wrongly.** If a transaction had at most 16 writes (index entries count), held 2 MB
  or more, and wrote one row twice, then that row could keep its earlier value, appear twice, survive its deletion or be
  lost; the next row in key order could be overwritten or deleted; indexes could disagree with the table; or the page
  could become unreadable (`58030`). `ledgerline verify` notices only a doubled key, an index that disagrees and an
  unreadable page. If you store values of that size, compare the tables that those transactions wrote with another
  record of them. Upgrading does not repair such rows.
- **Over TLS, a client could wait for ever for an answer that had been sent**, if it used libpq's non-blocking calls, as psycopg does.
  The SQL port now sends records of at most 8 kB, as PostgreSQL does.
- A storage node that restarted forgot its damaged layers, so `status` said healthy again for up to a day. It now remembers them, and
  takes a layer for sound again once all of it reads well.
- A damaged layer that no peer could supply stopped the repair of its segment's later layers. A repair that succeeds now goes on at once.
- Files that were deleted under a running storage node went unnoticed, and cost it its disk at the next start. It now writes them again.
  It halts if its journal is removed, or is replaced by a copy.
- **A condemned disk could be erased though every other copy of a group was known to be damaged.** It is now kept until one is sound.
  Nor does the word of a copy count any longer once that copy has been lost or damaged.
- A storage node with no room to flush its journal was not emptied by a `DROP`. It now takes its peers' smaller copies, if one fits,
  and its journal leaves the last 64 kB of the disk for that.
- A writer that was paused and deposed could make it seem that the metadata store had restarted, so that a later recovery from three copies needed `vouch`.
- Eight damaged layers that no peer could supply stopped a storage node from repairing any later group. Repairs now take turns.
- **One large statement could fill nearly full disks, after which nothing committed.** It now fails with `53100`, and so may a
  large `DELETE`. The room of deleted long values, of failed transactions and of a `DROP` just before a failover now comes back by itself.
  So does the room that an earlier build failed to give back. Deleting rows in batches leads out of nearly full disks.
- **Under overload, a pipelined transaction could be half applied, or applied although it ended in `ROLLBACK`.** This needed
  a client that sent `BEGIN` as a request of its own, without waiting for the reply, and got `53000` for it. A refused
  request that would have opened a block now leaves a failed one. If your clients have seen `53000`, check their transactions.
- **A view, check, default, index or generated column could mean something other than its text.** It could compare a table with
  itself if it named two tables of one name by their schemas, and call the wrong function if it called two functions of one
  name, also after a dump and a restore. Such definitions that were made earlier keep their meaning: make them again, and
  check what a generated column has stored.
- **Wrong values could be stored** by a routine with a variable of a table's row type, if it was running or waiting when
  that table's columns changed. Check what such routines wrote during migrations.
- **Stored generated values could change by themselves** once their function had been replaced: at an update of another
  column, a rewrite of the table or a large `COPY`. A trigger on `UPDATE OF` a generated column did not fire when its
  inputs changed.
- **A bare number was stored as zero** in a column such as `interval day`, and `'2:30'` as hours in an `interval minute
  to second`.
- **Old disks could leave half a transaction, with no alarm.** Recovery now checks that it has every slice of the durable point that it
  starts from, and otherwise waits for more disks. Copies of a running cluster's disks that were taken at different moments may
  therefore not open, where they used to open with transactions torn. `status` says so, and `ledgerline accept-tear` opens them
  [on purpose](../docs/operate/disaster-recovery.md#a-torn-volume), for a dump.
- One storage machine that was put back with its memory could cost the last commits although their other copies answered. Recovery
  now hears four copies of every group before it records a cut.
- A disk could vote without commits that a copy of it had acknowledged, if a node ran on that copy and the first folder was then put back.
- `SELECT … FOR UPDATE` could pair a changed row with what a SQL function or a lateral `UNION ALL` had made of its old version.
  That now fails with `40001`.
- `ROW(new.*)` in a trigger's condition took in columns that were added later. Such a trigger that was made earlier now keeps
  columns from being added or dropped, until it is made again.
- A variadic function, or one with defaults, did not hide its namesake later in the search path.
- `SET column = DEFAULT` computed a generated column again, though none of its inputs was assigned.
- A generated column that was dropped with a temporary function could break a view, or shift the values that a `BEGIN ATOMIC` body inserts.
- A subquery may be repeated in `GROUP BY`, `DISTINCT ON` or the `ORDER BY` of a `DISTINCT`.
- A view's or subquery's column no longer fails, as by a division by zero, for rows that join nothing or that a `CASE` keeps it from.
- PL/pgSQL's `CALL` takes a named argument for an output, its `CASE` no longer keeps a table in use, and a parameter may be
  `BETWEEN` values of two types.
- `ALTER TABLE` changes the types of several columns at once, and adds keys before foreign keys. It no longer fails for a check on
  the whole row, for another table's deferred checks, or for a function that it need not call.
- `char(n)` no longer takes `text_pattern_ops` or `varchar_pattern_ops`. An index that has one does not come back from a dump, so make it again.
- A `BEGIN ATOMIC` body with `ON CONFLICT` did not come back from its dump. Make one that names a constraint again.
- A row on which a user's function had failed a concurrent index build can be updated and deleted.
- A plain update that waits for `FOR KEY SHARE` to change a key no longer deadlocks with a holder that then updates the row.
- `bench` failed with `42P07` if a failover came while it created its tables.
- DDL could break a view, check or trigger's condition, or change its meaning, as by `DROP TYPE … CASCADE`, or by renaming a column
  that is written as `(new).a`. It now follows the change, or the DDL is refused with `0A000`.
- A view of `SELECT * FROM f()` now keeps its columns when the function's row type gains one. One that was made earlier
  stands in the way of that `ADD COLUMN` until it is made again.
- After a column's type changes, its checks call the overloads for the new type, and are tested again. So widening an integer
  under a check now reads the table.
- A function now hides a built-in one if the search path puts its schema before `pg_catalog`. `E'\v'` is refused with `0A000`.
- The session of a dropped role could store objects in its name, after which `pg_dump` failed for good.
- Recovery no longer records a cut below a durable point that any answering storage node was told, however late it answers.
- A disk that fails its check is no longer given up while no other copy has its commits. If the volume has gone on without them, it reports the loss.
- An old copy of the metadata is still refused after a recovery on it has changed the layout.
- An etcd member that was restored as a cluster of its own could give an epoch two writers, which stopped commits. Such an
  endpoint is no longer used, and a storage node serves one claimant in each epoch. **An etcd with fewer than half as many
  members as there are endpoints in `etcd` is refused:** after `--force-new-cluster`, add a member or shorten the list.
- Two database nodes that each reached three copies could keep out a third that reached all six, for good if it was `last_resort`.
- `rebuild-metadata --lost` failed for a node whose address had changed, and could condemn the disk of another that had had it.
- `rebuild-metadata` could refuse disks that had every commit, with no way on: just after a repair or a join, or after the fleet had
  been restarted on the wrong folders. `--disks-suffice` now takes the operator's word for it, also for a group that has no pages yet.
- `--config` with the file of a copied local cluster acted on the original. It is now refused, as `--dir` is.
- A volume of tens of thousands of groups or failovers outgrew etcd's limit on a request, and could then neither grow nor fail over.
  A large value is now stored in parts.
- An old copy of the metadata could open the volume without later commits, if only three replaced nodes answered. **Recovery on three
  copies now waits for a fourth, or for `vouch`, if the metadata store has restarted or held an election since a writer last ran, and
  the node that recovers did not watch it throughout.** So does a writer on three copies that lost the store for ten seconds meanwhile.
  Having seen the store empty does not count as watching it. A disk that is known to be old does not count as the fourth, and if one of
  the four is on a machine that has rebooted, **it takes a fifth.**
- Such a restore went unnoticed if it was by `etcdctl snapshot restore` of an etcd that had held no election, if it wrote back just the keys that had
  changed, or if it came while a node was reading the empty store. An earlier `vouch` also let it through; that word now lasts only until the volume has opened.
  One that comes back with a copy does not confirm it, so **give the word again if the store restarts before the volume opens.**
- A copy of the metadata from during a repair could open the volume without the last commits, though the new nodes answered and had them.
- Four or more replaced nodes could do the same. **A group with fewer than three copies is no longer repaired** until a third node returns, or
  one that is lost is started on an empty folder. A replica that reaches three takes over from a writer that reaches two.
- Old metadata is now also doubted when the store's keys were written back without a restart, and by a database node whose machine was suspended.
- An upsert, or an update with a `BEFORE` trigger, that waited to change a key could deadlock with a transaction that had
  added a child and then updated the row.
- A read that waited behind a commit was told that it had been canceled (`57014`) when its writer was cut off or stopped.
  It now gets `57P01`.
- One transaction that wrote to thousands of small tables and indexes could stop all commits, for good if `journal_mb`
  had been raised.
- Many loads that committed at once on a full cache could stop all commits for 10 s, and depose the writer.
- A `SERIALIZABLE` transaction that loaded 128 MB into a new table always failed with `40001`, and made other open ones
  fail.
- A very large load was charged for row locks that it did not hold, until it and other sessions failed with `53200`.
- A `COPY` of over 1 GB failed if its table had over 256 MB. It now rewrites the table instead, whatever its size.
- With small or unequal journals, one large commit could keep the volume closed. A commit is now split to fit them, or refused with
  `54000`. Recovery cuts an unacknowledged batch that does not get copied.
- Recovery no longer waits for a link between two storage nodes in order to copy the last batches. The holder carries them.
- If the writer alone cannot reach the node that would take a group's fourth copy, a replica now takes over.
- A writer that has only three copies and cannot reach the metadata store now hands over to a replica that can, which then repairs.
  Neither takeover happens if the successor would need `vouch`.
- A large transaction with values of over 2,700 bytes, or two large ones on one table, took memory outside the budget and stalled
  other commits for seconds.
- A replica's snapshot that outlived a failover, or a pause and a restart of the writer, could hold back more than `snapshot_log_mb`.
- A load with keys in random order could take the writer far past `cache_mb` and `client_memory_mb`.
- A very large commit beside small ones on the same table holds other commits up for much less time.
- On nearly full disks, a load, or one or several large inserts of scattered keys, could use up the room that a `DROP` needs. It now gets `53100`.
- On nearly full disks, many small commits of scattered rows at one moment could fill the disks, which stopped all commits. They now take turns.
- On nearly full disks, merges could take the last room and give none back, so that inserts stayed refused after a `DROP`, or every `DELETE` was refused. A storage node now keeps a larger
  reserve, so inserts are refused a little sooner ([sizes](../docs/operate/deploy.md)). See W133 in the known issues for what remains.
- On nearly full disks, a large insert could stay refused after scattered rows had been deleted, until smaller ones had used up the spare room. An idle storage node with little room
  now rewrites its segments to give back the room of those rows. See W580 in the known issues for one that is never idle.
- Commits made while storage did not answer were not held to its room, and could fill nearly full disks when it returned.
- A table with more than eight indexes could not be loaded, rebuilt or rewritten beyond 1 GB.
- A running join, or `pg_stat_user_tables`, failed with `40001` after another session had moved, rewritten or dropped a
  table.
- A statement or a stable function could see rows that were loaded after it began, if its transaction had created or
  truncated the table and the load was of thousands of rows. An `UPDATE` whose function made such a load could commit an
  index that disagreed with its table, which `ledgerline verify` reports.
- An `up` or `start` that was killed at the wrong moment left a node that `down` could not stop, and whose ports the
  next `up` found taken.
- A retry that waited to reserve a row could fail another transaction's increment of it with `55P03`.
- A condition with `ARRAY[…]` of arrays lost its rows through a `WITH` query or a `UNION ALL`.
- Two aggregates of rows with the same values and other field names gave the same answer.
- Grouping sets over two names that a view or a subquery gave to one column repeated rows and left out subtotals.
- A `NOT MATERIALIZED` query with a join gave wrong rows if a subquery read it too.
- A volatile subquery or function could be run again for each row that it was joined to, so one row had several
  values of `gen_random_uuid()` or `nextval`.
- An update by primary key could change a row that was inserted after its snapshot. DDL above `READ COMMITTED`
  misread enum labels that had changed since its snapshot. A stable function could see part of a later load.
- A `SERIALIZABLE` transaction that caught a constraint's error and then wrote nothing could commit after seeing a row
  both there and not there.
- Above `READ COMMITTED`, a transaction could still call a function that had been dropped, even after a `REVOKE`, and
  overlooked a new overload. It now fails with `40001`.
- `pg_stat_activity` and `pg_locks` could show an application name or an advisory key that was made from a row which a
  failover then took back. An advisory lock now waits until what its session has read is durable.
- `txid_current()` could show a number that a failover then gave to another transaction.
- A dump that overlapped `ALTER SEQUENCE` could record the sequence as unused. Values drawn after `ALTER SEQUENCE …
  OWNED BY` were given out again after a rollback.
- Above `READ COMMITTED`, a transaction went on using a table, schema, function or type whose name had passed to
  another since its snapshot. It now fails with `40001`.
- After a wait, `FOR UPDATE` gave a row's new version with what an outer join or a `LATERAL` subquery had made from
  its old one. Through a view or a subquery it locked rows that it did not return.
- `SERIALIZABLE` forgot what a foreign key's check or an insert had found, once that was rolled back to a
  savepoint, so a transaction that caught the error could commit write skew.
- Creating many tables in one transaction took quadratic time.
- One large sort could fill the disk of the temporary files, and so fail other clients' statements.
- Above `READ COMMITTED`, DDL could skip an object that had come or gone since the snapshot, as with `IF EXISTS` or
  `REVOKE … ON ALL TABLES`, or drop a table that a newer one hid. It now fails with `40001`. New objects get the newest default privileges.
- `strict_multi_assignment` now checks `:=` too.
- `ALTER TABLE` could fail on a `CHECK` that had nothing to do with the column that it computed.
- An open transaction that had run `CREATE TABLE AS` kept everyone else's waiting, and `REVOKE` on the database too.
- `REINDEX TABLE CONCURRENTLY` could fill an index from the wrong column, if columns were renamed while it ran. Queries then
  missed rows. It also failed with `40001` after waiting for other DDL.
- A row that had made `CREATE INDEX CONCURRENTLY` fail, by a long value or a failing cast, could not be updated or deleted.
- `CREATE INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY` never ended on a table that always had a writer. A build that is stopped in
  its first step leaves a catalog that earlier builds cannot read until the index is dropped.
- A storage node that answers from below its recorded mark has no vote, even if it has not restarted, as when a virtual
  machine is put back to a snapshot with its memory. Before, one such disk could lose acknowledged commits.
- A replica that takes over waits for a copy of every commit that it has shown. Before, two old disks could make it record
  a cut below those commits, and then crash.
- When a restore from old copies makes an epoch's number be used twice, a replica of the first use stops, where it could show
  and write on the lost rows. Its writer steps down, where it kept every storage node restarting.
- A recovery on a copy of the metadata from before a change of membership stops as soon as a node that saw the change
  answers. Before, a late answer could open the volume without acknowledged commits, and with no alarm.
- A metadata store that answers reads and takes no writes, such as an etcd over its quota, is reported with its own error in
  `status` and the log, and by `ledgerline_metadata_reachable`. Before, the cluster looked healthy until a failover failed.
- A hand-over no longer stops all commits when the metadata store is down, takes no writes or is an old copy, or when the
  successor is cut off from it or from storage. The writer works on until its successor has claimed the epoch, and otherwise
  `switchover` fails. An older build cannot be handed over to, so it takes over by an ordinary failover.
- A replica takes over from a writer that is left with three copies, as by a dead storage node and a cut link to a zone,
  if it reaches four itself. Before, no node served until the link was mended.
- Two database nodes that each reached a different three copies took the epoch from each other for ever, and kept out a third
  that reached all six.
- `verify --table` passed without checking anything when it was given an index.
- With its secrets gone, `up` made a new password that the volume did not know. It now refuses.
- `ALTER ROLE` and `DROP ROLE` could lock the last superuser out for good. They now refuse, with `0A000`.
- `status` with the wrong secrets called a running cluster stopped. `/writer` and `ledgerline_writable` said yes for an idle
  writer with only three copies of a group.
- A storage node in a fourth zone was ignored in silence, and could not be removed. It now refuses to start. Two drains
  at once no longer count on each other for room.
- A `demo` that refused to run stopped the cluster in its folder.
- `status --wait` passed while a restarted node was empty or far behind. Such a node is now `catching_up` or `disk_lost`.
  In a failover, `status` no longer says that healthy nodes are missing.
- `status` showed a node's zone as the file had it, and not as placement used it. It now reports a zone or an address that
  differs from the file's, and two storage nodes that run under one name.
- `drain` and `remove` called a node empty, and stopped it, if the metadata store was emptied while they waited.
- `remove` of a dead node stopped whichever node had been given its address.
- Commands on a copy of a running local cluster's folder acted on the original.
- About a thousand keys of nearly the greatest length, in a chosen order, made a table or an index grow without
  proportion, and then lose nearly all its rows without an error. `REINDEX TABLE` gives back the room of one that has
  only grown.
- A load of over 2,000 rows could, rarely, be stored in another table or index that the same transaction had written to.
  The rows were then missing, and reads of the other table failed with `XX001`.
- An emptied metadata store is put back by a writer however young, and any node finishes the job if the writer dies at
  its last step. The volume's value gains the cluster's id, so older builds cannot read it once this one has been the writer.
- A copy of a cluster, or a second cluster with the same names and etcd prefix, could erase the original's disks, take its
  commits or fence it for good. A node now refuses to start while its name runs elsewhere, and `rebuild-metadata` takes
  addresses from the configuration. See [Copying a cluster](../docs/operate/disks-and-machines.md#disks-and-machines).
- On a commutative column, `SET balance = balance` took no lock, and a volatile function in a correlated subquery
  could be called twice.
- An `UPDATE`, a `DELETE` or a cascade passed in silence over a row that a trigger or a function had written first,
  which could lose a change or leave an orphan. It now fails with `27000`, as in PostgreSQL.
- A storage node that came back while commits waited for it could fill its journal for good, if its peers had larger ones.
- A storage node with little free space could fail to catch up for ever, as its copies filled the disk together.
- An idle storage node whose newer orders file was damaged could take segments back empty, and still count as their
  copy. It now gives its disk up and is rebuilt. The manifest gains a field, so an earlier build cannot read the folder.
- `journal_mb` above 2048 is refused as a mistake in the configuration. It made every new storage node panic.
- The log that an old snapshot held back gives its disk back when the snapshot ends, even if it does not compress.
- One page that was rewritten often under an old snapshot exhausted the memory of all its storage nodes, again at
  each restart. Merges and reads now take such a page in pieces.
- A storage node whose disk was mounted just after it had started deleted that disk's files, and one whose folder was
  replaced by a link split its files between the two. A storage node or embedded store now works only in the folder that
  it locked, and stops if its path comes to name another. Only files of disks that are recorded as condemned are removed,
  and only while three other copies answer. The systemd unit waits for its mount.
- A storage node that started again without a new process could lose its copy, as its last flush or merge went on.
- A layer file that was cut short while its node was down is noticed at the next start, and fetched from a peer.
- A bad block in a layer file whose parity was lost too could pass for sound after a restart, and be copied to
  every replacement disk. The scrubber now checks each block's own checksum, which also finds such damage from
  earlier builds, and a copy checks every block before it counts.
- A change of a column's type could leave a partial index that depended on the time zone, or an index that could not be
  restored. An index on the whole row was dropped with any column, and missed added ones. `DROP TYPE kind[]` dropped
  `kind`. All these are now refused.
- `EXECUTE … INTO` stopped its statement after one row. A column definition list's modifiers were not applied. A
  function's own handler caught a result that did not fit its type.
- After a procedure's `COMMIT`, `now()` moves on, and the next snapshot is not taken before a `LOCK`. Such a procedure
  may be called anywhere in a pipeline. `SET TRANSACTION` works after `SET ROLE`, `LOCK` and `SET CONSTRAINTS`.
- A procedure could go on committing after a failover had lost one of its earlier commits.
- After a failover, the name of a session's lost temporary table could come to mean a permanent one.
- `STABLE` functions in one expression of a routine, or in the arguments of one `CALL`, could read different snapshots
  and show half a transfer. A `STABLE` trigger function now reads its statement's snapshot, and cannot write.
- A cursor's arguments, the `STABLE` defaults and checks of a `COPY`, and the `USING` of an `ALTER TABLE` now read one snapshot too.
  So do the subscripts and the value of a PL/pgSQL assignment.
- `json_populate_record`, its kin and `ARRAY[…]::interval day[]` also read a bare number by the interval's fields.
- A statement with parameters that waited behind a change of a column's type had them read as the old type, and could
  lose a time of day, an offset or digits. Behind `ADD COLUMN`, `SELECT *` failed with `0A000`.
- Renaming an enum's label under an array literal, or beside the making of an index that names it, left the table unreadable.
- `bench` waited for ever on a replica that fell silent, and on a machine that had lost its power.
- Once a volume had used up its headroom while the metadata store was away, one insert stopped every commit. Inserts and
  updates now fail with `53000`, and the rest goes on.
- The alert `DiskFull` stayed silent while inserts were refused for lack of room.
- `rebuild-metadata` could open a volume without its commits, if a disk was left out or its `inspect` files were old. Every
  configured node must now testify or be `--lost`, more than a zone and a node need `--stopped-together`, and a disk that has
  changed since its file does not start. Older builds cannot read rebuilt metadata until it has had a writer.
- `rebuild-metadata` refused fleets that had every commit, if a node had been away, replaced or under repair.
- A cluster whose storage nodes had all once run on empty folders, under a live writer, did not open again on its real disks.
- `rebuild-metadata` failed if the new store took a second to answer.
- `status` did not say why a replica that was cut off from the metadata store refused reads after a failover.
- `status --etcd` called a running cluster stopped while etcd was down.
- A writer refused logins with `57P03` whenever storage was half a second late to renew its lease. They now wait, as reads do.
- Commands panicked when their output's reader had gone, as in `ledgerline up | head -1`.
- `switchover` failed if the writer or its successor stalled for a second at the wrong moment. It now looks again and
  goes on, for 15 s and three handovers at most.
- A handover to a replica that had just restarted could go to its dead process, which paused commits for a whole failover.
- A writer that read its storage nodes' replies too slowly could be buried by its own heartbeats and resends, and never commit.
- A database node that was paused while the metadata store was emptied or restored could overwrite its successor's
  epoch and history there.
- Dropped and truncated tables give their disk back.
- Large copies between storage nodes resume after an interruption, and no longer make each other start
  again. This raises the wire version.
- A statement that computed or planned for long stopped other sessions, and ignored cancels and timeouts.
- An idle `READ COMMITTED` transaction made storage grow without bound.
- Clients that had not logged in could take every connection slot.
- A transaction that changes more leaves than the cache holds no longer stops every other commit.
- A reply could show a row of a large insert just before that insert was durable.
- A replica that cannot reach storage refuses logins at once, so that libpq tries the next host.
- Redials, failover surveys and calls to the metadata store back off, so that a large fleet can start on small machines.
- New groups are recorded earlier, so that commits go on for longer without the metadata store.
- A storage node notices an epoch that a restore caused to be used twice. This raises the wire version.
- `run/NAME.pid` holds only the process id. Stop a local cluster before changing to this build.
- DDL that a savepoint or an exception block undid stayed in force, which could lose writes and break
  unique indexes.
- At `READ COMMITTED`, a statement that waited for a row whose primary key changed could follow the wrong row.
- An open `REPEATABLE READ` or `SERIALIZABLE` transaction kept revoked rights and replaced functions, could
  see a row that never existed, and could commit write skew after an index was dropped or rebuilt.
- A `SERIALIZABLE` writer could commit after reading a table whose columns had changed since its snapshot.
- `FOR KEY SHARE` did not keep a unique column from changing, and `LOCK TABLE` missed a right that was
  revoked while it waited.
- DDL on a table that the session's own statement, cursor or deferred check is using now fails with `55006`.
- Queries no longer lock rows or call functions ahead of what is read from them, in `WITH`, cursors,
  loops or writes. A cursor's errors now come at `FETCH`, as in PostgreSQL.
- `RETURN QUERY` refuses columns whose modifiers differ from the row type's, instead of rounding them.
- A writer whose log was not being read hung its clients. Lines now wait in a queue of 1 MB, and beyond that are dropped
  and counted in `ledgerline_log_lines_dropped_total`.
- A node with no session, whose catalog took over 5 s to read after DDL, refused every login until it was restarted.
- A bug in the parsing of a long text, in a long search or in a large sort now fails its statement, and does not stop the node.
- A writer that stalled for half a second as its connections were reset was replaced needlessly.
- `switchover` without `--to` could move the role twice if the writer and the metadata store were both silent at first.
- A cancel no longer waits for `translate`, `reverse`, `initcap`, trimming, splitting, `md5` or `sha256` and its kin over a very large value.
- A storage node that started while old metadata was in place stayed unknown once the current metadata was put back.
