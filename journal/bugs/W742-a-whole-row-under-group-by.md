# W742: a whole row under `GROUP BY` was taken for its columns (partly open)

## How it showed
`SELECT t FROM t GROUP BY a, b` was accepted if those are all the columns, where PostgreSQL 15 gives `42803`. The row had the group's keys, with nulls where a grouping set leaves one out, and never some other row's values.
But on the nullable side of an outer join, a missing row and a row of nulls made two groups. That also hit a query that PostgreSQL accepts: `SELECT (o).a, count(*) FROM t LEFT JOIN o … GROUP BY o.a` showed two groups of null.

## Cause
A whole row is bound as a `ROW` of its columns. On a nullable side it is wrapped in a test of the row's presence, which became one more key, and so was each field that was taken from it.

## Fix
A whole row that is no key now needs its table's primary key among the keys, unless it is a join's, as in PostgreSQL. A field of a whole row is now the column itself.
Of 3,875 generated queries, 494 differed before and 165 do now, and none that was right has changed.

## Cost
A stored view with such a whole row is still read, but a dump of it cannot be restored, and a function's query gets the error. A stored view that reads `(o).a` of a nullable side
and groups only by `o` now fails with `42803`, as that query does in PostgreSQL.
One form that PostgreSQL accepts is now refused with `42803`: the whole row of a subquery or a `WITH` on a nullable side, converted to a table's type, in a query that is grouped by all its columns.

## What remains
Some queries that PostgreSQL rejects are still accepted: a primary key counts through a plain view or subquery, a `ROW` of all columns stands for the whole row, and a subquery may read a row whose columns are all keys.
A subquery cannot read a whole row that is itself the key, and fails with `42803`. That is because a subquery takes its outer values column by column. No fix was built for these.

## Test
`a_whole_row_must_be_a_key_or_have_its_primary_key_grouped` and `a_field_of_a_missing_row_is_in_the_group_of_other_nulls` in `crates/server/tests/server/grouping_keys.rs` show the fix.
There, `a_subquery_reads_a_whole_row_that_is_a_key` and `an_outer_joined_subquerys_row_is_converted_if_all_its_columns_are_keys` are expected to fail.
