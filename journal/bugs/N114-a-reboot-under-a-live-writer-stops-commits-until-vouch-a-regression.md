# N114: A reboot under a live writer stops commits until `vouch`: a regression

Found by a model reading the project's records.

## How it showed
A reboot under a live writer stops commits until `vouch`: a regression. One reboot while a zone and a node are out is enough, or two while a zone is, or three of a group while one node is. A container without a lasting `/dev/shm` reboots at each restart.
Recorded: `journal/restarted-disks.md`.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[The known issues](../../docs/known-issues.md) names it. It is expected to fail.
