# N131: The way back does not carry sequences or transaction ids

Found by a model reading the project's records.

## How it showed
The way back does not carry sequences or transaction ids. Unless they are set by hand, PostgreSQL hands out used values. (`docs/replication.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N131-the-way-back-leaves-sequences-behind.py`, which is expected to fail.
