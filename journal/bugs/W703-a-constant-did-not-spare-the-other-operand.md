# W703: a constant did not spare the other operand

## How it showed
`SELECT pay(1) > 0 AND false` and `… OR true` paid, where PostgreSQL 15 does not.

## Cause
PostgreSQL's planner replaces the whole expression by the constant. Ledgerline computed the operands in their order.

## Fix
The planner does the same if an operand is volatile. A parameter is no constant to it, so `f() AND $1` still calls `f` (see W706).

## Test
`crates/server/tests/scripts/decided_conditions.sql`, whose expected output is PostgreSQL's. It fails without the fix.
