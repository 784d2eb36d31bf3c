# W13004: ids that were drawn under an inserted key did not follow the order of commits

Found by a model that tested the core while the other bugs of groups were being fixed. It is in 0.3.0.

## How it showed
A routine inserted a hold and then logged an event with a serial id. Other transactions placed and released the same hold. By their ids, the log showed a hold placed twice in a row.

## Cause
A group takes no lock before it draws under a key that it inserts, since a rival's insert would make it stale anyway. But the check compared values, and a key that had come and gone looked unchanged.

## Fix
Any later write of a key that the group inserts makes it stale, so the call runs and draws again.

## Test
`an_id_that_is_drawn_under_any_lock_follows_those_of_the_earlier_holders`, in `crates/sql/src/group/tests/locks.rs`, and `a_group_that_inserts_a_key_is_stale_if_that_has_come_and_gone` in the engine's suite. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
