# W2701: the way back stops at a `TRUNCATE` of a table that a partitioned table references

The generated test of import found it.

## How it showed
PostgreSQL's subscriber fails with "cannot truncate a table referenced in a foreign key constraint", and no table follows any more. The slot keeps the changes.

## Cause
It is [L12](L12-truncate-with-a-partitioned-child-stops-an-import.md) in PostgreSQL: the stream names only partitions, and its subscriber demands their root too.

## Fix
None yet. The manual says to drop the key on the source. Refusing `--way-back` for every such schema would take it from the many that never truncate. Naming the root in the stream has not been tried, as PostgreSQL passes over a table that it has not subscribed to.
The publication would have to list the root too, and any other subscriber would then copy its rows twice. Dropping the key on the source until it opens would leave it without one if it is opened in another way.

## Test
`checks/known-bugs/W2701-way-back-stops-at-a-truncate-with-a-partitioned-child.py`, which is expected to fail.
