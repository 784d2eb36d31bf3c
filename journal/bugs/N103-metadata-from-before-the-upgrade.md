# N103: Metadata from before the upgrade to 0.2.0 is not reliably refused

Found by a model reading the project's records.

## How it showed
Metadata from before the upgrade to 0.2.0 is not reliably refused. It has no generation, so it is refused "only if a node that saw a later change answers". That reopens V2 for such snapshots, and the watch that guarded 0.1.0 is gone.
Recorded: `CHANGELOG.md`, step 4 of the upgrade. Cure: "discard the older ones".

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N103-metadata-from-before-the-upgrade.py`, which is expected to fail.
