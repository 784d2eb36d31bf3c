# N108: Text search differs from PostgreSQL in ways that the manual omits

Found by a model reading the project's records.

## How it showed
Text search differs from PostgreSQL in ways that the manual omits. Two of 55,800 generated statements gave other headlines, and `ts_rank` can differ for a query of seven operands with both `a` and `a:*`.
Recorded: `journal/gin.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N108-a-rank-differs-from-postgresqls.py`, which is expected to fail.
