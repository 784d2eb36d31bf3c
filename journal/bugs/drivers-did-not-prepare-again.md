# Drivers never prepared a statement again after its result type changed

## How it showed
After `ADD COLUMN`, a cached `SELECT *` got `0A000` on every call from pgjdbc and asyncpg, until the connection was closed.

## Cause
They prepare again only if the error's field `R` is `RevalidateCachedQuery`, and no error had that field.

## Fix
That one error has it.

## Test
`a_changed_result_type_names_the_routine_that_makes_drivers_prepare_again`, in `crates/server/tests/server/extended.rs`.
