# N133: An outage of the object store leaves a permanent gap

Found by a model reading the project's records.

## How it showed
An outage of the object store leaves a permanent gap after about 27 minutes at peak, or sooner if disks are short. (`docs/runbook.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N133-an-outage-of-the-archive-leaves-a-gap.py`, which is expected to fail.
