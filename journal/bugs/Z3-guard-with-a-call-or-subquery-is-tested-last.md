# Z3: a first condition with a function, a setting or a scalar subquery is tested last, so it guards nothing

Found by a model testing the planner and values.

## How it showed
**Promise:** docs/sql.md, Conditions: "A row is dropped at its first top-level condition that is false or null. So `WHERE method = 'cheque' AND ref::int > 5` never casts…". The differences except only a join or an `IN (SELECT …)`. **Needs:** plain use.
**Shows:** that very example fails with `22P02` once `'cheque'` is `current_setting('app.method')`, `(SELECT name FROM …)` or `current_user`, or the guard is an immutable SQL function `is_number(ref)`. An `UPDATE` does too (3 of 3), and so, tried once each, do `ON`, `HAVING`, `MERGE`'s `WHEN` and an upsert's `WHERE`. With no error at all, `WHERE is_cheque(method) AND pg_try_advisory_lock(id)` returns one row and leaves the session holding all three rows' locks. `nextval` there is likewise called for dropped rows. PostgreSQL answers all of these, and takes one lock. With an index on `method` the `current_setting` form works, so dropping an index breaks the query. **Control:** the guards have literals.

## Cause
`lower_condition` in crates/planner/src/plan/lower.rs sorts terms by `may_write` and then by `waits`, which moves terms that can fail or have effects ahead of their guards. `plan_access` in access.rs and `tests` in recheck.rs do the same by `waits`.

## Fix
`plan/guards.rs` owns the order. Keeping the written order alone would have broken `WHERE is_large(ref) AND ref ~ '^[0-9]+$'`, which works in PostgreSQL and
in 0.2.0, and would have run a subquery for rows that a `LIKE` drops. So a cheap term is still tested early, as a *trial* that counts as true if it fails, and is tested
again in its turn. An index can serve a trial. The same goes for a term that is moved beneath a view's computed guard, and for one after a volatile function.
Conditions with effects keep their written order, so `pay(id) AND pg_try_advisory_lock(id)` is refused if `pay` writes, as the manual says of volatile conditions.

It costs a second test of such a term for the rows that pass. Still ahead of a volatile function, by the rule for functions that write, are a later condition that itself has
a call or a subquery, and an equality of two columns' expressions, which may be a join's key.

## Test
`crates/sql/tests/scripts/written_guards.sql`, and `guards.rs` in the server's tests.
