# L22: following "Run any on Ledgerline first" for a dropped column stops the import

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "DDL is not replicated. Run any on Ledgerline first". **Needs:** an operator's step.
**Shows:** Drop a column on Ledgerline and then on the source, which takes one write in between. The subscription stands at that write with `55000`, though the schemas now agree (2 of 2). Its hint is to add the column again. **Control:** the other order.

## Cause
the advice is right only for additions. `ReplicatedTable::new` and `counterpart` would refuse a rename or a dropped table in the same way.

## Fix
None yet.

## Test
`checks/known-bugs/L22-dropping-a-column-on-ledgerline-first-stops-an-import.py`, which is expected to fail.
