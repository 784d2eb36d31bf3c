# M2, M8, M9 and M11: DDL that spoilt an index, or dropped more than it named

## How it showed

After `timestamp` became `timestamptz` under a partial index, its contents depended on each writer's time zone, and
a duplicate was accepted (M2). An index kept `varchar_pattern_ops` when its column became a number, and the dump
could not be restored (M9).

An index on the whole row, or on a function of it, was silently dropped with any column, and updates of a column
that was added later never reached it (M8). `DROP TYPE kind[] CASCADE` dropped `kind` itself, and every column of
that type (M11).

## Cause

A change of type bound predicates again as if they were checks, which need not be immutable, and did not look at
operator classes. A whole row was recorded as the list of the columns of its day. A type's brackets were ignored
when its name was looked up.

## Fix

A change of type makes the tests that `CREATE INDEX` makes, with PostgreSQL's errors. Those tests at first let
`char(n)` have `text_pattern_ops` and `varchar_pattern_ops`, which PostgreSQL does not.

The other two are refused with 0A000, which `docs/sql.md` lists. The entries of an index on the whole row rest on
all the columns, so it would have to be built again for each that is added or dropped. Such an index is rare, and
its owner can drop it and make it again in the migration's transaction. PostgreSQL refuses to drop an array type
too, with 2BP01.

The reproducers of M8 and M11 expect PostgreSQL's answers. Both refusals were compared with PostgreSQL 15 in a review,
and kept. M11's differs only in its code, and nothing is dropped. M8's names the index and the way round
it, and changes nothing. It also covers a whole row in a predicate and a column that goes with its type, but not an
index on one field of the row, and none of the client and tool tests meets it.

## Cost

Adding or dropping a column under an index on the whole row now fails, where PostgreSQL allows it.

## Test

`scripts/retyped_indexes.sql`, `scripts/altering_tables.sql` and `schedules/whole_rows.txt`, in `crates/server/tests`.
