# W12002: updates of a commutative column used up the space that is kept for `DELETE`

Found in 0.3.0 by a model that tested storage.

## How it showed
After inserts were refused, increments of a published table went on until a `DELETE` of one row got `53100`.

## Cause
An increment does not go through `update_row`, which is where updates ask for free space. Nor does a sweep, the fast path for many rows.

## Fix
Both are only attempts, and now give way to the general path while space is short. That refuses the update if there is a row, and answers `UPDATE 0` if not.

## Test
`no_way_of_updating_a_row_goes_into_the_reserve`, in `crates/server/tests/server/short_of_room.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
