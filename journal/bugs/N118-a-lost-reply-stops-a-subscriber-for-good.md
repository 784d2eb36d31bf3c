# N118: A PostgreSQL subscriber is stuck for good if the writer fails as a first copy ends

Found by a model reading the project's records.

## How it showed
A PostgreSQL subscriber is stuck for good if the writer fails as a first copy ends. The slot's drop commits, its reply is lost, and PostgreSQL asks for that slot for ever. The remedy is to copy everything again.
Recorded: `journal/outside-checks.md` (seed 965425820), `docs/replication.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N118-a-lost-reply-stops-a-subscriber-for-good.py`, which is expected to fail.
