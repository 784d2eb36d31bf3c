# W12000: grouped inserts used up the space that is kept for `DELETE`

Found in 0.3.0 by a model that tested storage, and read in the code by one that reviewed the design.

## How it showed
On nearly full disks a lone insert got `53100`, while the same insert in a pipeline went on for thousands of rows. After that even `DELETE` was refused.

## Cause
The engine takes any small commit for as long as it takes deletions, and relies on SQL to ask `check_room` before each insert and update. The machine never asked.

## Fix
The machine asks once in each pass, and a call that comes to an insert or an update then leaves, to get the ordinary error. The engine no longer relies on that: a group that stores any row must pass
`check_room`, and must fit above the reserve even if each row splits a leaf. A group may have 4 MB, so the second rule is needed while there is still a little space.

## Test
`a_group_stores_no_row_unless_all_could_fit_above_the_reserve`, in `crates/engine/tests/engine/groups.rs`, and the full disks of `whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
