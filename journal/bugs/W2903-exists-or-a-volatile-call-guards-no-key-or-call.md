# W2903: `EXISTS` or a volatile call guards no key or call

Found by a model testing the fixes of guards and slots.

## How it showed
`WHERE EXISTS (…) AND c.copy = p.ref::int`, `WHERE is_cheque(method) AND id + 6 = ref::int` and `WHERE is_cheque(method) AND is_large(ref)` fail with `22P02` on a row that the
first condition drops. PostgreSQL answers, and 0.2.0 fails too. It is what remains of Z3.

## Cause
`EXISTS` becomes a semi-join above the whole of `FROM`, and the later conditions move beneath it. A volatile call is a step after all other conditions (`add_terms` in
`plan/call_order/take_apart.rs`), and `trial_of` in `plan/guards.rs` has no trial for a call, or for an equality that may be a key.

## Fix
None yet. A join would have to put off its key's error until the row has passed its guards.

## Test
`checks/known-bugs/W2903-exists-or-a-volatile-call-guards-no-key-or-call.py`, which is expected to fail.
