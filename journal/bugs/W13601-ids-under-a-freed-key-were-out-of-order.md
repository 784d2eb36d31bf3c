# W13601: ids were out of order under a key that the same group had freed

Found by a model that tested the fixes of grouped calls. It is in 0.3.0.

## How it showed
Clients pipelined a `DELETE` of a hold, and a call that inserted it again and then drew an id. One or two in a hundred ids committed after a higher one.

## Cause
The fix of [W13004](W13004-ids-under-an-inserted-key-were-out-of-order.md) covered a key that no commit has. Here the key was committed, and only absent within the group. A rival that deleted and inserted it left the same value.

## Fix
Inserting such a key counts as a lock that must be held before a draw. Widening the rule for staleness was the first idea, but a rival that only locks the row writes nothing to be found.

## Test
The last two cases of `an_id_that_is_drawn_under_any_lock_follows_those_of_the_earlier_holders`, in `crates/sql/src/group/tests/locks.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
