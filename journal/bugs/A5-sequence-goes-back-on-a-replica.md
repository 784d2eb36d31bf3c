# A5: a session on a replica sees a sequence go back at a switchover

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** the brief: replicas "never move backwards in a session" (P4, P87). A sequence never goes back (P107). **Needs:** an operator's step.
**Shows:** After 3,000 calls of `nextval`, one session on a replica reads `last_value` as 4064, and after a switchover to a third node as 3000. 4 of 4. No value is drawn twice. **Control:** no switchover.

## Cause
in `crates/engine/src/transaction/counters.rs`, `read_counter` shows a replica the value that was logged ahead, and `return_unused_steps` then logs a lower one.

## Fix
None yet.

## Test
`checks/known-bugs/A5-sequence-goes-back-on-a-replica.py`, which is expected to fail.
