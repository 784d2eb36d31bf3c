# L22: following "Run any on Ledgerline first" for a dropped column stops the import

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "DDL is not replicated. Run any on Ledgerline first". **Needs:** an operator's step.
**Shows:** Drop a column on Ledgerline and then on the source, which takes one write in between. The subscription stands at that write with `55000`, though the schemas now agree (2 of 2). Its hint is to add the column again. **Control:** the other order.

## Cause
the advice is right only for additions. `ReplicatedTable::new` and `counterpart` would refuse a rename or a dropped table in the same way.

## Fix
The manual gives the order for each kind of change, and the hint covers a drop and a rename. Passing over a column that the subscriber lacks would lose its values in silence.

## Test
`ddl_in_the_documented_order_lets_an_import_finish`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
