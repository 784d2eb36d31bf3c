# W6701: a promoted session shows a value that was never drawn

Found by a model testing the mends of growth, room and sequences.

## How it showed
A session read `pg_sequences` on a replica, which then became the writer. After `DISCARD ALL` it drew 2 from a sequence, and read a `last_value` of 33. Another session on that node read 2, as both did before A5's fix.

## Cause
`show_counter` (`engine/src/transaction/counters.rs`) gives the value that is logged ahead to a client that has seen the counter on a replica, so that it does not go back.
Only the client's own `setval` ends that, even once the sequence has passed all that the client saw. No document says so.

## Fix
A session sees the exact position again once it has drawn from the sequence, and after `DISCARD SEQUENCES` or `DISCARD ALL`. One that only reads still sees the value that is logged ahead, or it would see the sequence go back
([A5](A5-sequence-goes-back-on-a-replica.md)). `docs/sql-differences.md` says so.

## Test
`a_client_of_a_replica_never_sees_a_counter_go_back_unless_it_is_set`, in `crates/engine/tests/engine/durability.rs`.
