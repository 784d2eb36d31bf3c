# N107: Two clients can believe that they hold one advisory lock

Found by a model reading the project's records.

## How it showed
Two clients can believe that they hold one advisory lock. An idle session is not told that a failover has freed its locks until its next statement. Those who wait for it on the old writer go on waiting.
Recorded: `docs/promises.md`; `docs/sql-differences.md`, "Sessions and failovers". Cure: only asking a former writer for a lock was mended.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N107-an-idle-holder-of-an-advisory-lock-is-not-told.py`, which is expected to fail.
