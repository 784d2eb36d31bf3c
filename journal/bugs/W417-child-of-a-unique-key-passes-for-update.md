# W417: a child that refers to another key than the primary one did not lock its parent's row

## How it showed
A foreign key referred to a unique column that was not the parent's primary key. One transaction locked the parent `FOR UPDATE` and updated it. While that
was open, another inserted a child. PostgreSQL made the insert wait, and above `READ COMMITTED` then failed it with `40001`. Ledgerline accepted it at once.
Nor did an open child keep out a `FOR UPDATE` of its parent. So an application that closes an account under `FOR UPDATE` did not hold off such a charge.
No orphan came of it: a delete of that parent waited for the child and failed with `23503`. This is older than [W415](W415-foreign-key-missed-a-writer-for-update.md),
whose fix covered such a key only if the writer had committed before the check.

## Cause
`lock_parent` in the SQL crate's `table/foreign_key.rs` took `KeyShare` on the key in the index that the foreign key refers to. That is the row's own lock
only for the primary key. Whoever removes or changes the key locks the index's entry too, but `FOR UPDATE` locks just the row.

## Fix
`lock_row_and_entry` reads the entry in the snapshot, takes `KeyShare` on the row that it names, and only then locks the entry, which shows whether the key
is still there. Writers take the two in that order, so one that holds the row can go on to delete it or change its key while the child waits.
At `READ COMMITTED` a parent may be committed between the read and the entry's lock. Its row is then locked second. If a writer takes that row in the same
instant and then removes the key, one of the two gets `40P01`.

## Cost
Such a check makes two more reads and holds two locks where it held one. The time was not measured. As in PostgreSQL, an open child now also
holds off a change of any other unique key of its parent. A snapshot that was taken while the index was half built gets `40001`, as any read of that index does.
In a short trial with busy `FOR UPDATE` parents at `REPEATABLE READ`, 48% of the children's transactions got `40001`. It was 21% before, and is 49% on PostgreSQL.

## Test
`a-child-of-another-unique-key-locks-its-parents-row` and the three schedules after it, in `crates/server/tests/schedules/key_changes.txt`.
The first two fail without the fix. The generated schedules refer only to primary keys. In a trial of 3,000 with `id` made a mere unique key,
the fix changed no verdict. Nor did any of 195 written pairs of a child and a writer differ from PostgreSQL, in their waits or their answers.
