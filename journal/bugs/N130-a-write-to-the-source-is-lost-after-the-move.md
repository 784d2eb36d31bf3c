# N130: Writes to the source after `import --finish` are lost unseen

Found by a model reading the project's records.

## How it showed
Writes to the source after `import --finish` are lost unseen. Superusers' clients, background jobs and the source's own subscriptions can still write there, and rows are compared only before the pause. DDL run on one side is not compared. Promise 101 of `checks/PROMISES.md` says that it loses no commit of the source, and has no scenario. (`docs/replication.md`, `journal/subscriptions.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N130-a-write-to-the-source-is-lost-after-the-move.py`, which is expected to fail.
