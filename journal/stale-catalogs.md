# Which catalog a statement runs against

**Decision.** A savepoint holds the session's catalog and puts it back. A transaction above READ
COMMITTED keeps the tables of its snapshot, but takes roles, owners, grants and functions' bodies from
the newest catalog. SERIALIZABLE counts dropping a tree as writing all of it.

## Undone DDL

A catalog that its own transaction had changed counted as current whatever the snapshot, and was
compared with the stored one only when a statement came from the client. After an exception handler had
undone a `TRUNCATE`, the block's next `INSERT` went to a tree that no longer belonged to the table, and
was acknowledged. After `ROLLBACK TO` the catalog's lock was free, but the catalog still counted as
current, so a statement that waited for another session's `CREATE UNIQUE INDEX` ran its old plan.

| Option | For | Against |
|---|---|---|
| Read the catalog's tree again after each rollback | Keeps nothing in memory | A rollback would wait for storage, and could fail |
| Keep a log of changes, and undo them | Memory grows only with the changes | A second way to build each derived map, which could disagree with the first |
| **Keep the immutable catalog in the savepoint** | One pointer, and nothing to get wrong | Savepoints with DDL between them each keep a copy |

We chose the last, and bounded the copies at ten million objects. A changed catalog also expires when
its transaction ends. Together these give one invariant: a changed catalog belongs to the holder of the
catalog's lock, and has exactly the changes that are among its writes.

## Old snapshots

A REPEATABLE READ transaction used the catalog in its snapshot for everything. So it kept a revoked
right for as long as it stayed open, and ran trigger functions that had been replaced.

| Option | Against |
|---|---|
| Always use the newest catalog, as PostgreSQL does | It names trees that the snapshot lacks. A replica takes no locks against the writer's DDL, so a dump there would fail at any `TRUNCATE` or `REINDEX` |
| Fail with 40001 after any DDL | Making a temporary table is DDL, so no long report would finish |
| **Amend the snapshot's catalog** | One more catalog is built, for each DDL commit that such a transaction outlives |

The amended catalog has a generation of its own, so the caches of plans needed no change. It also holds
the newest catalog, which a writer used to decode again for every table of every statement to see
whether the table had been altered.

The same old catalog let SERIALIZABLE commit write skew. A transaction read an index that `REINDEX
CONCURRENTLY` had replaced, and validation saw no conflict because nobody wrote to that tree any more.
We could have compared the definitions of the tables that were read. We put the rule in the engine
instead, because there it covers every statement that drops a tree, including ones not yet written.

## What else the search found

Each of these has a schedule in `crates/sql/tests/schedules` that failed before.

- A cascade that waited for its child table used the child's old name, and so deleted from another
  table that had taken that name.
- A stable function combined its caller's snapshot with the session's catalog, which could be older or
  newer. It then failed on a dropped tree, or counted no rows in an index that the snapshot lacked.
- An index built in a REPEATABLE READ transaction had the newest rows, while the table showed the
  snapshot's. The planner now passes such an index over until the commit.
- A trigger could add a check to its table that the row being inserted then broke, and a deferred
  foreign key could be dropped with its checks unmade. Both now fail with 55006.

## Wrong guesses

The documents said that PostgreSQL refuses a trigger that renames its own table. It does not: it
refuses `ALTER TABLE`'s other forms. We had also refused `DROP TRIGGER` while events were pending, which
PostgreSQL allows. Running each schedule on PostgreSQL settled both.

Our first version hid a withheld index from the binder altogether, so `ON CONFLICT` could not name it.

The cost of these changes was not measured. A statement that meets no DDL makes one more comparison of
integers, and an exception block copies one more pointer.
