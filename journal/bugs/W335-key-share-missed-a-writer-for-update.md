# W335: `FOR KEY SHARE` missed what a writer did under `FOR UPDATE`

## How it showed
At `READ COMMITTED`, one client locked an account `FOR UPDATE`, marked it closed and committed. Another's query for open accounts `FOR KEY SHARE`,
which had its snapshot by then but had not reached that row, still gave it. PostgreSQL leaves it out.

## Cause
Since [W333](W333-key-share-showed-half-a-transfer.md) the query keeps the snapshot's version unless it has waited. PostgreSQL asks instead whether
the writer's lock conflicted, and a commit here does not record that.

## Fix
None yet. The README lists it.

## Cost
None.

## Test
`checks/known-bugs/W335-key-share-misses-a-writer-for-update.py`, which is expected to fail.
