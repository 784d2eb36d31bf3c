# W104: PostgreSQL refuses the dump of a grouped view whose table has gained a column (open)

## How it showed
After `ADD COLUMN`, a view with `c.*` and `GROUP BY c.id` is dumped over a subquery. Ledgerline restores it, and PostgreSQL fails with `42803`.

## Cause
A view is kept as text, and `ddl/view.rs` hides a table's new column by putting a subquery in the table's place. PostgreSQL knows no primary
key of a subquery.

## Fix
None yet. Writing out the stars when the view is stored would mend this form, but not that of a renamed column.

## Cost
None.

## Test
`checks/known-bugs/W104-grouped-view-is-dumped-over-a-subquery.py`, which is expected to fail.
