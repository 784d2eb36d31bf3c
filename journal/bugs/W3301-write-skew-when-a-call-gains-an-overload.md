# W3301: write skew when a call gains an overload

Found by a model that tested the mends of transactions.

## How it showed
Two `SERIALIZABLE` transactions commit, though one made an overload that the other's call would have chosen. So does 0.2.0.

## Cause
The catalog's rows that a transaction used count as read. That no other object had the name does not.

## Fix
A name has a key in the catalog's tree, under which nothing is stored. A function, enum or domain that takes the name deletes that key. A transaction notes as read the names of those that it used,
and every name that its own SQL called, so built-ins too.

That alone would make a reader of a long load that reads nothing, and fail it once 128 MB have been committed beside it. So a transaction that has read nothing
compares its catalog with the newest when it commits, and its names are checked only against the commits from then on.

The cost is a hash for each called name. Such a load can get `40001` if others commit 128 MB during its `COMMIT` alone.

## Test
`crates/sql/tests/schedules/replaced_functions.txt`.
