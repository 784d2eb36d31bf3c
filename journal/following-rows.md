# Following a row whose key has changed

**Decision.** The engine notes, for each commit, where each row that left a key ended up. A waiting
statement follows those notes in the order of their commits. Above READ COMMITTED, taking a key that
the snapshot gives to another row fails with 40001.

## The problem

Tables are clustered on their primary key, so a row has no identity but its key. At READ COMMITTED a
statement that waits for a row must go on with its newest version, wherever that is. The SQL layer kept
one note for each key, written as the row moved and outside any transaction. Shifting a list that is
keyed by position makes two rows leave one key, and the second note replaced the first. The waiting
statement then followed the wrong row: an `UPDATE` reported no rows, and a parent was deleted under its
child. A note also survived the rollback of its move.

| Option | Against |
|---|---|
| Store a hidden identity in each row | Every row grows, and finding a row by it needs another index |
| Fail with 40001 whenever a row has left its key | Clients at READ COMMITTED do not expect to retry, and PostgreSQL follows the row |
| **Notes that belong to commits** | Their memory is bounded, so a very old statement may still get 40001 |

The engine already noted deletions by commit, to tell a row from another that had taken its key. A move
is now a deletion with a destination, so one mechanism replaced two. A transaction lists its moves
beside its writes, where a rollback to a savepoint trims them. At the commit they are reduced to their
net effect, since nobody can have seen the steps between.

A statement used to ask whether it had already written a key before it followed the row. When two rows
swapped keys, it updated the first at its new key and then skipped the second, whose old key that was.
Both questions are now one call, `follow_and_lock`, which asks them in the right order.

An entry of a unique index is not followed, as that would make a note with a key for every change of a
unique column. If a foreign key finds its parent's entry replaced, it follows the parent's row, and
accepts the entry if it points to that row again.

## A key that the snapshot still has

Another transaction deletes `(1, 'a')`, and a REPEATABLE READ one inserts `(1, 'b')`. The new row hid the
old one in the table, but not in the index on the second column, so a query for `'a'` returned a mixture
of the two.

| Option | Against |
|---|---|
| Show both rows, as PostgreSQL does | Every scan and every plan relies on a key's having one row |
| Hide the old row's index entries too | A row would vanish from a repeatable read, with no error |
| Fail the insert with 40001 | PostgreSQL would not fail, even if the transaction never looks at the key again |
| **Let the insert succeed, and fail with 40001 what cannot tell the two rows apart** | Every way to read or lock a row needs the test |

Two transactions have written one key, and the later one's snapshot is older than the other's commit.
That is the conflict for which this level already gives 40001, and a retry succeeds. We first failed the
insert itself, which was simplest, but most such transactions only go on to commit. The engine's `insert` now
notes the key, for primary keys and unique indexes alike. A look-up, a scan or a lock that meets it fails. An
entry of a secondary index is either the snapshot's or the transaction's own, so it leads to the right row.

A review found one gap. A SERIALIZABLE transaction that rolled such an insert back to a savepoint had no writes, so it
committed unchecked, though it had seen the key both taken and free. Its reads are now validated as a writer's are.
