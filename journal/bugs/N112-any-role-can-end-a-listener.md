# N112: A role with few rights can harm other sessions

Found by a model reading the project's records.

## How it showed
A role with few rights can harm other sessions. Any role can flood a channel and so end its slow listeners (`54000`), and the right to read a row is enough to delay its writers by seniority. The promise is that one client's statement does not stop the others.
Recorded: `docs/sql.md`, "Notifications" and "Retrying".

## Cause
Channels have no rights, as in PostgreSQL, and the queue is bounded. When it is full, either a notifier or a listener must lose.

## Fix
None. Three cures were weighed, and none was built.
- *Fail the notifier,* as PostgreSQL does. Any role could then stop every payment that notifies, by listening in an open transaction.
- *Fail only a notifier that may not signal the listener.* That has the same effect between any two unrelated roles.
- *Spill the queue to disk.* That raises the bound, to PostgreSQL's 8 GB for example, and keeps the choice.

Closing it takes rights on channels, which is a new feature. The delay by seniority is bounded, and was not looked into.

## Test
[The verdict](../rows-views-and-revocations.md#five-verdicts) compares it with PostgreSQL.

## A share for each role, which was undone
The choice need not be the same for every notifier. A payment writes to a table, and a role with no rights cannot. So a role that may write to no lasting table gets `54000` once its undelivered notifications take a quarter of the queue, unless it could end every listener anyway.
Any other role is never refused. Going by whether the transaction had written was the first idea, but anybody can write to a temporary table.

It failed the payments of roles that write through columns' grants or views ([W14305](W14305-a-stuck-listener-stopped-payments.md)), and a flooder could pass it ([W14306](W14306-a-flood-passed-for-a-definers.md)). So any role can flood again, and [the script](../../checks/known-bugs/N112-any-role-can-end-a-listener.py) is expected to fail.
