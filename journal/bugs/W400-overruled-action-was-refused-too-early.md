# W400: an action that a trigger overruled was refused too early

## How it showed
After the fix of W318, a statement failed with `23503` as soon as a child's trigger had kept the old key, even if the key was deferred or an `AFTER`
trigger was about to put the parent back or delete the child. PostgreSQL commits these, and no orphan is left.

## Cause
The search for children of the old key came straight after the action, and what it found was final.

## Fix
If it finds one after `CASCADE` or `SET NULL`, a check like that of `NO ACTION` joins the end of the statement's queue, and waits for the commit if the key
is deferred. `SET DEFAULT` still fails at once, as in PostgreSQL.

## Cost
A second search, only if the first found a child. A key that is not deferred still refuses an orphan that only a later statement would mend.

## Test
The schedule "a child that a trigger leaves with the old key…" in `crates/server/tests/schedules/migrations.txt`.
