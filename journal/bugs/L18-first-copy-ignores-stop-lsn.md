# L18: a first copy brings transactions from past `stop_lsn`

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "`stop_lsn` holds back every transaction from that position on". **Needs:** an operator's step.
**Shows:** Set `stop_lsn` before a table has been copied. The table gets a row from past that position, and the subscription says that it "has reached its stop_lsn" (2 of 2). **Control:** the table was copied first.

## Cause
`copy_all` in `subscriber/first_copy.rs` does not compare its snapshot's position with the stop.

## Fix
No table is copied from a snapshot that is past the stop. The other tables follow the stream up to it, and the error says that some have not been copied.

## Test
`a_stop_lsn_holds_back_a_later_copy_while_the_other_tables_reach_it`, in `crates/server/tests/server/subscription_rules.rs`.
