# N112: A role with few rights can harm other sessions

Found by a model reading the project's records.

## How it showed
A role with few rights can harm other sessions. Any role can flood a channel and so end its slow listeners (`54000`), and the right to read a row is enough to delay its writers by seniority. The promise is that one client's statement does not stop the others.
Recorded: `docs/sql.md`, "Notifications" and "Retrying".

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N112-any-role-can-end-a-listener.py`, which is expected to fail.
