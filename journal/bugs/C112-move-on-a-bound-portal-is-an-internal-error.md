# C112: `MOVE` on a portal that is bound to `EXECUTE` or `SHOW` gives `XX000`

Found by a model testing clients and drivers.

## How it showed
**Promise:** P126. sql-limits: "`XX000` is a bug of ours". **Needs:** a rare mixture.
**Shows:** Bind portal `p` to `EXECUTE rides`, and send `MOVE 2 p`. Expected: `MOVE 2`. Got: `XX000`, and a failed block. 3 of 3 for each. **Control:** one row is executed first.

## Cause
`Session::fetch` in `crates/sql/src/session/cursor.rs` calls `start_plan` for any unstarted portal that has columns.

## Fix
`start_query` starts any portal that can serve as a cursor, for `FETCH` as for Execute. One that is bound to `CALL` or `FETCH` and has not been executed gets `0A000`.

## Test
`a_bound_portal_of_any_query_is_a_cursor` in `crates/server/tests/server/driver_habits.rs`.
