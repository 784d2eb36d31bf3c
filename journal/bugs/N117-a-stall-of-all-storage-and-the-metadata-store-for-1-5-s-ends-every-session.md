# N117: A stall of all storage and the metadata store for 1.5 s ends every session

Found by a model reading the project's records.

## How it showed
A stall of all storage and the metadata store for 1.5 s ends every session, even with no replica that could have taken over. Commits in flight get `08007`.
Recorded: `docs/sql-differences.md`, "Sessions and failovers".

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
[The known issues](../../docs/known-issues.md) names it. It is expected to fail.
