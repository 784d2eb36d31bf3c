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

## A share for each role
The choice need not be the same for every notifier. A payment writes to a table, and a role with no rights cannot. So a role that may write to no lasting table gets `54000` once its undelivered notifications take a quarter of the queue, unless it could end every listener anyway.
Any other role is never refused. Going by whether the transaction had written was the first idea, but anybody can write to a temporary table.

**Cost.** A stuck listener can now fail such a role's notifications, as on PostgreSQL.

**Still open.** A role that can write to some table can flood as before, which the script now shows, and so can several roles together. The delay by seniority was not looked into.

The test is `a_role_that_writes_to_no_table_cannot_end_a_listener_by_a_flood` in `crates/server/tests/server/notify.rs`. The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
