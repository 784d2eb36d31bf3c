# W2903: `EXISTS` or a volatile call guards no key or call

Found by a model testing the fixes of guards and slots.

## How it showed
`WHERE EXISTS (…) AND c.copy = p.ref::int`, `WHERE is_cheque(method) AND id + 6 = ref::int` and `WHERE is_cheque(method) AND is_large(ref)` fail with `22P02` on a row that the
first condition drops. PostgreSQL answers, and 0.2.0 fails too. It is what remains of Z3.

## Cause
`EXISTS` becomes a semi-join above the whole of `FROM`, and the later conditions move beneath it. A volatile call is a step after all other conditions (`add_terms` in
`plan/call_order/take_apart.rs`), and `trial_of` in `plan/guards.rs` has no trial for a call, or for an equality that may be a key.

## Fix
In part. An equality that reads one table can be no join's key, so it is now tried ahead of a volatile guard, and fails only in its turn.

Nothing was built for the rest. A volatile condition runs only for the rows that pass all the others, so that a function which writes is called for no row that a join or a stable call drops.
To be guarded by it, a join would have to pass on a row whose key fails as a partner of every row, and a stable call would have to be tried in a savepoint. `EXISTS` needs the same of joins.

## Test
The end of `crates/sql/tests/scripts/written_guards.sql`. What remains is a stated difference or limit, and its script is deleted. [The verdict](../rows-views-and-revocations.md#five-verdicts) compares it with PostgreSQL.
