# W1405: write skew when a function is replaced

Found by a model that tested the mends of partitions.

## How it showed
Two `SERIALIZABLE` transactions commit, though one acted on a function that the other replaced. PostgreSQL allows it too.

## Cause
A call locks nothing, and the catalog's reads are not noted.

## Fix
None yet.

## Test
`checks/known-bugs/W1405-write-skew-when-a-function-is-replaced.py`, which is expected to fail.
