# W705: conditions are not ordered by cost (open)

## How it showed
`SELECT FROM t WHERE pay(id) > 0 AND is_due(id)` pays every row. PostgreSQL 15 pays only the rows that are due, if `is_due` is a simple SQL function.

## Cause
PostgreSQL sorts a filter's terms by their estimated cost, after it has inlined such functions. Ledgerline tests first the terms without a user's function or a
subquery, and the rest as they are written.

## Attempt
The attempt tested every volatile term last. That mended this form, and broke three that were right: a guard that is a PL/pgSQL function, a correlated
subquery, and `IN (SELECT …)`. PostgreSQL tests each of those after the call, so payments that it makes were left out. The attempt was undone.
To agree in all four, the planner would need PostgreSQL's inlining and its estimates.

## Test
`a_cheaper_condition_is_tested_before_the_call` in `crates/server/tests/server/writing_calls.rs` is expected to fail.
