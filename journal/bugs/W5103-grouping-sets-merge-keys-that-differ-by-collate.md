# W5103: grouping sets merge keys that differ by `COLLATE`

Found by a model testing the mends of failover and dumps.

## How it showed
`GROUP BY GROUPING SETS ((a COLLATE "C"), (a))` gave both columns a value in both sets. PostgreSQL gives a null for the one that a set leaves out. No recent mend brought it.

## Cause
The binder drops `COLLATE`, in `planner/src/bind/expr.rs`, so the two keys are equal.

## Fix
None yet.

## Test
`checks/known-bugs/W5103-grouping-sets-merge-keys-that-differ-by-collate.py`, which is expected to fail.
