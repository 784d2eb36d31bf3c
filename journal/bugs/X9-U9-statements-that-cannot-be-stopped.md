# X9 and U9: statements that nothing stopped

## How it showed
X9: `jsonb - text[]`, `?|`, `?&`, `position` in a `bytea` and `CREATE TYPE … AS ENUM` took quadratic time, and held
their locks through a timeout and `pg_terminate_backend`. Long templates, the printing of large results and very long
passwords ignored a timeout too. U9: a cancel waited for the thread that was sorting.

## Cause
These loops had no checkpoint, and the wait for a sort did not watch for a cancel.

## Fix
The removal of keys uses a set, and `position` a linear search. The other loops have checkpoints, and an array, a record
or a `jsonb` is printed where those count. A password has at most 4,096 bytes, and an enum at most 65,536 labels, since
its size grows with the square of their number. The wait for a sort ends at a cancel.

## Cost
The two limits.

## Test
`large_inputs::searches_of_one_long_list_in_another_end_or_can_be_stopped`, and
`a_cancel_does_not_wait_for_the_thread_that_sorts` in `exec/spill/sorter.rs`.
