# W13005: an id that was drawn under `FOR KEY SHARE` committed behind a reader

Found by a model that tested the core while the other bugs of groups were being fixed. It is in 0.3.0.

## How it showed
Payments shared a gate row and then drew their ids. A reader locked the gate `FOR UPDATE`, to wait out all who had drawn, and took the rows above its position. It skipped some for good.

## Cause
A group holds the locks that precede a draw before it draws, but left out `KEY SHARE`, as it orders nothing among its holders. It does order them against the strongest lock.

## Fix
Every row lock counts, including the one that a foreign key takes on its parent, which had the same gap. So a routine that inserts a child and then draws an id now runs twice, on a forecast, as those with stronger locks did.

## Test
`an_id_that_is_drawn_under_any_lock_follows_those_of_the_earlier_holders`, in `crates/sql/src/group/tests/locks.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
