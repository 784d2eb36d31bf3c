# W104: PostgreSQL refused the dump of a grouped view whose table had changed

## How it showed
After `ADD COLUMN`, a view with `c.*` and `GROUP BY c.id` was dumped over a subquery. Ledgerline restored it, and PostgreSQL failed with `42803`.
So it did after a column that such a view reads had been renamed.

## Cause
A view is kept as text, and `ddl/view/mod.rs` hides a table's changes by putting a subquery in the table's place. PostgreSQL knows no primary
key of a subquery.

## Fix
A view that rests on a primary key is stored with its stars written out, so a new column seldom needs hiding. If one does, or a column is
renamed, the table gets a list of aliases in place of the subquery (`ddl/definition/view_groups.rs`).

## Cost
A view that is restored from such a text has aliases by position, so dropping any of the table's columns is refused while it exists.
The subquery remains where a star could not be written out: in a view that an earlier build stored, until it is made again, in one
with an inner star over two columns of one name, and in one with an alias on a join. Nothing was tried for those: aliases would let the new column through the star.

## Test
The schedule "a view that groups by a primary key is shown over its table" in `crates/server/tests/schedules/stored_sql_under_ddl.txt`.
What remains is shown by `checks/known-bugs/W104-grouped-view-is-dumped-over-a-subquery.py`, which is expected to fail.
