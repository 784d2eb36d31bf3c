# N101: A disk that was declared lost or adopted away loses commits if it returns with old metadata

Found by a model reading the project's records.

## How it showed
A disk that was declared lost or adopted away loses commits if it returns with old metadata. The command is written only to the store. With the store put back, and one more disk old or empty, the volume opens without the later commits. 0.1.0 refused this history.
Recorded: `journal/restarted-disks.md`, "The contract". Cure: declared the commands' contract.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[The known issues](../../docs/known-issues.md) names it. It is expected to fail.
