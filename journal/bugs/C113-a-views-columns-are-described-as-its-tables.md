# C113: a view's columns are described as its tables', so drivers take a nullable one for `NOT NULL`

Found by a model testing clients and drivers.

## How it showed
**Promise:** P126, P172. PostgreSQL's manual says only "a column of a specific table", but its server names the view. **Needs:** plain use.
**Shows:** A view has `refund.cents`, which is `NOT NULL`, on the nullable side of a `LEFT JOIN`. Expected: the result's description names the view's column. Got: it names `refund.cents`, for a field that is null. 3 of 3. sqlx's `describe` then says that such a column cannot be null, where on PostgreSQL it says that it can. **Control:** a table with the same rows.

## Cause
`describe` in `crates/planner/src/statement.rs` looks for the column among the tables that remain once views are written out.

## Fix
The binder notes each mention of a view, and a result's field is described by the outermost one that has it, also in `RETURNING`.

## Test
`descriptions::a_views_column_is_described_as_the_views`.
