# T3: an increment called a volatile function twice

## How it showed

`SET balance = balance - (SELECT charge(id))` on a commutative column debited 5 and recorded 10 in fees, when
the increment fell back on the row's lock. With the subquery in `WHERE` it happened with one session.

## Cause

An increment is an attempt, so its expressions may be evaluated again, and the planner allows one only if none
is volatile. It asked after lowering, and a lowered subquery always called itself stable.

## Fix

A `Subplan` keeps the volatility of its subquery, so such an update takes the row's lock, as `docs/sql.md`
says.

## Test

"A volatile function in a correlated subquery is called once", in
`crates/server/tests/schedules/ledgerline_only/commutative.txt`.
