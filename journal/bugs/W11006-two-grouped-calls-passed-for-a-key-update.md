# W11006: one call's lock and another's update passed for a change of key

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
One grouped call locked an account `FOR UPDATE`, and another changed its balance. A `REPEATABLE READ` transaction that then added a child of the account got `40001`.

## Cause
A write under `FOR UPDATE` counts as a key update. The group kept only the strongest lock of all its calls, and whether any had written.

## Fix
A row notes which call last took that lock, and is marked only when the same call writes it afterwards, or changes a unique value.

## Test
`whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`, in which an older transaction tries `FOR KEY SHARE` after each group. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
