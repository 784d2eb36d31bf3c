# A5: a session on a replica sees a sequence go back at a switchover

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** the brief: replicas "never move backwards in a session" (P4, P87). A sequence never goes back (P107). **Needs:** an operator's step.
**Shows:** After 3,000 calls of `nextval`, one session on a replica reads `last_value` as 4064, and after a switchover to a third node as 3000. 4 of 4. No value is drawn twice. **Control:** no switchover.

## Cause
in `crates/engine/src/transaction/counters.rs`, `read_counter` shows a replica the value that was logged ahead, and `return_unused_steps` then logs a lower one.

## Fix
A writer that gives its unused steps back now keeps, in a second row, the value that it had logged ahead and the number of steps to it. Replicas go on showing that value.
The next writer draws from the exact position, so nothing is skipped, and logs at least as far ahead in the commit that removes the row.
A session that has read a sequence on a replica goes on seeing the value that is logged ahead if its node becomes the writer, until it draws from the sequence or sets it.

Not giving the steps back would have been simpler, but a switchover would then skip values. Showing replicas a lower bound would let a dump from a replica repeat ids.

## Cost
One more small row for each sequence that was in use at a switchover or a stop. An older build ignores it, and the row names the position that it belongs to, so it means nothing once such a build has drawn.
`ALTER SEQUENCE` still logs the exact position, as PostgreSQL does.

## Test
`a_client_of_a_replica_never_sees_a_counter_go_back_unless_it_is_set`, in `crates/engine/tests/engine/durability.rs`.
