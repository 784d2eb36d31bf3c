# L8: an increment is streamed into the table that has since taken its table's name

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "The stream has whole, durable transactions in commit order". **Needs:** a rare mixture.
**Shows:** One transaction increments a commutative balance, renames the table away, makes a new one of that name, and inserts the row with 0. The stream ends with an `UPDATE` under the old name. Ledgerline has 0 and its subscriber 5,001, with no error (2 of 2). **Control:** the column is not commutative.

## Cause
`record_sum` in `crates/engine/src/transaction/changes.rs` records at the commit, with the description from the time of the increment. Only a dropped tree records its sums early. `SET SCHEMA` and renamed columns go the same way in the code.

## Fix
None yet.

## Test
`checks/known-bugs/L8-increment-is-streamed-to-the-table-that-took-the-name.py`, which is expected to fail.
