# Z4: an index's search value is computed before the condition that guards it

Found by a model testing the planner and values.

## How it showed
**Promise:** the same words of docs/sql.md, Conditions. **Needs:** plain use.
**Shows:** `WHERE $1 ~ '^[0-9]+$' AND id = $1::int` fails with `22P02` for `'x9'`, prepared or in a SQL function. So does `(SELECT bank FROM cheque c WHERE p.method = 'cheque' AND c.id = p.ref::int)` for a card payment (3 of 3). PostgreSQL answers all three. The same pair of conditions fails in `EXISTS`, `LATERAL` and a left join's `ON`; PostgreSQL fails in the last too, but the promise names `ON`. **Control:** `id` has no index.

## Cause
`Matcher::is_known` in crates/planner/src/plan/key_match.rs accepts a value that can fail, and the scan computes it before any filter. A condition that reads no column of the table stays a filter on rows, since `gate::take` lifts it only if the query may write. Hash keys (`as_keys`), a scan's `invariants` and pruning operands are computed early in the same way.

## Fix
None yet.

## Test
`checks/known-bugs/Z4-index-key-is-computed-before-its-guard.py`, which is expected to fail.
