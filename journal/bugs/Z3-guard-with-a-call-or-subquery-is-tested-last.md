# Z3: a first condition with a function, a setting or a scalar subquery is tested last, so it guards nothing

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql.md, Conditions: "A row is dropped at its first top-level condition that is false or null. So `WHERE method = 'cheque' AND ref::int > 5` never casts…". The differences except only a join or an `IN (SELECT …)`. **Needs:** plain use.
**Shows:** that very example fails with `22P02` once `'cheque'` is `current_setting('app.method')`, `(SELECT name FROM …)` or `current_user`, or the guard is an immutable SQL function `is_number(ref)`. An `UPDATE` does too (3 of 3), and so, tried once each, do `ON`, `HAVING`, `MERGE`'s `WHEN` and an upsert's `WHERE`. With no error at all, `WHERE is_cheque(method) AND pg_try_advisory_lock(id)` returns one row and leaves the session holding all three rows' locks. `nextval` there is likewise called for dropped rows. PostgreSQL answers all of these, and takes one lock. With an index on `method` the `current_setting` form works, so dropping an index breaks the query. **Control:** the guards have literals.

## Cause
`lower_condition` in crates/planner/src/plan/lower.rs sorts terms by `may_write` and then by `waits`, which moves terms that can fail or have effects ahead of their guards. `plan_access` in access.rs and `tests` in recheck.rs do the same by `waits`.

## Fix
None yet.

## Test
`checks/known-bugs/Z3-guard-with-a-call-or-subquery-is-tested-last.py`, which is expected to fail.
