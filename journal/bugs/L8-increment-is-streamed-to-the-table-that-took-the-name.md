# L8: an increment is streamed into the table that has since taken its table's name

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "The stream has whole, durable transactions in commit order". **Needs:** a rare mixture.
**Shows:** One transaction increments a commutative balance, renames the table away, makes a new one of that name, and inserts the row with 0. The stream ends with an `UPDATE` under the old name. Ledgerline has 0 and its subscriber 5,001, with no error (2 of 2). **Control:** the column is not commutative.

## Cause
`record_sum` in `crates/engine/src/transaction/changes.rs` records at the commit, with the description from the time of the increment. Only a dropped tree records its sums early. `SET SCHEMA` and renamed columns go the same way in the code.

## Fix
After each DDL statement, any table with pending increments whose description has changed has those rows locked, and their sums written and recorded at once. Comparing descriptions covers
a renamed schema, column or label too, none of which need lock the table. Giving the increment the new name was dropped, since PostgreSQL sends the old one.

## Test
`replication::an_increment_precedes_the_changes_of_whatever_takes_its_tables_name`.
