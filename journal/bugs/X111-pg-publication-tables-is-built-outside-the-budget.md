# X111: `pg_publication_tables` is built whole, outside the budget and beyond a timeout

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: "Rows that queries hold" are charged. **Needs:** a hostile user with `CREATE` on a database.
**Shows:** a table of 1,000 partitions is in 5,000 publications. Counting one publication's rows, with a timeout of 1 s, has grown the writer by 1.5 GB after 2.3 s (2 of 2).
**Control:** with five publications it answers at once.

## Cause
`SystemRelation::rows` in `crates/sql/src/system_object/relation.rs` meters only the views of `information_schema`. This one, too, can be far larger than the catalog.

## Fix
Every view that is computed from the catalog alone is metered, with a checkpoint for each row. The script's query now gets `53200`.
Views of the node's sessions and locks are not, since an operator needs them most when the budget is spent.

## Test
`small_budget::the_rows_of_the_catalogs_views_are_charged`.
