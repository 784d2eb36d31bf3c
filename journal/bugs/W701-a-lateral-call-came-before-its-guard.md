# W701: a lateral call came before its guard

## How it showed
`SELECT … FROM due, pay(due.id) WHERE NOT EXISTS (SELECT FROM paid WHERE paid.id = due.id)` paid the rows that had been paid already, and returned only the others.
So did a volatile guard, such as `pg_try_advisory_xact_lock(due.id)`. PostgreSQL 15 paid only the rows that passed.

## Cause
The binder made the anti-join over the whole of `FROM`, and the planner leaves a volatile condition where it was written. Both came after the call.

## Fix
If `FROM` has a lateral item that calls a user's volatile function, the binder applies the terms that read only the items before it to those items.
PostgreSQL always does that for a condition on one table. For `EXISTS` it goes by cost, and for some tables it calls first; Ledgerline now always tests first.

## Test
`crates/server/tests/scripts/guarded_lateral_calls.sql`, whose expected output is PostgreSQL's. It fails without the fix.
