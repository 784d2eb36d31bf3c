# Z4: an index's search value is computed before the condition that guards it

Found by a model testing the planner and values.

## How it showed
**Promise:** the same words of docs/sql.md, Conditions. **Needs:** plain use.
**Shows:** `WHERE $1 ~ '^[0-9]+$' AND id = $1::int` fails with `22P02` for `'x9'`, prepared or in a SQL function. So does `(SELECT bank FROM cheque c WHERE p.method = 'cheque' AND c.id = p.ref::int)` for a card payment (3 of 3). PostgreSQL answers all three. The same pair of conditions fails in `EXISTS`, `LATERAL` and a left join's `ON`; PostgreSQL fails in the last too, but the promise names `ON`. **Control:** `id` has no index.

## Cause
`Matcher::is_known` in crates/planner/src/plan/key_match.rs accepts a value that can fail, and the scan computes it before any filter. A condition that reads no column of the table stays a filter on rows, since `gate::take` lifts it only if the query may write. Hash keys (`as_keys`), a scan's `invariants` and pruning operands are computed early in the same way.

## Fix
An operand that can fail, and reads no column of the table, is put in a `CASE` behind the earlier conditions that read none either. A null key finds no row.
That is done where conditions enter the planner, so it serves an index's range, a hash key, a scan's invariants and the pruning of partitions at once. Lifting the guards into
an operator above the scan was dropped, as it would not reach into the arms of an `OR`.

A condition on the table's own rows still cannot guard its index's search value, nor can it in PostgreSQL. The manual now says so.

## Test
`crates/sql/tests/scripts/written_guards.sql`, and `guards::each_kind_of_guard_holds_in_each_kind_of_join`.
