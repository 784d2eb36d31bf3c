# N128: Damage to a base backup goes unseen

Found by a model reading the project's records.

## How it showed
Damage to a base backup goes unseen. Nothing reads a base again, so `status` and the alerts stay healthy while every restore that needs it would fail. Only `backups --verify`, which the operator must schedule, finds it, and the repair is to delete an object by hand.
Recorded: `docs/backups.md`; `docs/runbook.md`, "ArchiveGap". Cure: none proposed.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N128-damaged-base-goes-unseen.py`, which is expected to fail.
