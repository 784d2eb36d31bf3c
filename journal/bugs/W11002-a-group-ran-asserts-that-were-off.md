# W11002: a group evaluated `ASSERT` with `plpgsql.check_asserts` off

Found in 0.3.0 by a model that tested grouped calls, and by one that reviewed the design.

## How it showed
An assertion called a function that wrote a row. With the setting off, each grouped call still committed that write.

## Cause
Three lists of settings were kept for groups, and this setting was in none of them.

## Fix
Each line of the settings' table must say what the setting means for groups. This one is part of the scope in which a statement is compiled, and with it off an `ASSERT` compiles to nothing.

## Test
`whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`, whose connections draw a value for every setting. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
