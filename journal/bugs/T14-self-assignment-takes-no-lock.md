# T14: `SET balance = balance` took no lock on a commutative column

## How it showed

Two transactions each ran `SET balance = balance` to lock the row, saw 100, and both spent it.

## Cause

The assignment was recognised as a sum with no terms, and so was run as an increment, which shares its row.

## Fix

A sum needs at least one term. Any statement that assigns a column to itself locks the row.

## Test

"Assigning a column to itself takes the row's lock", in
`crates/server/tests/schedules/ledgerline_only/commutative.txt`.
