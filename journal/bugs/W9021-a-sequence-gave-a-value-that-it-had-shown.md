# W9021: a sequence gave out a value that it had shown as its last

## How it showed
A call drew 2 in a group, and was undone. `last_value` then showed 2, and the next `nextval` gave 2. A job that reads `last_value`, waits for the
table's writers, and then takes all rows up to that id would have missed that row for good. No value was given to two callers. It was never released.

## Cause
A sequence takes back the values of a call that is undone, and draws them again. Its position did not go back with them, and anyone could read it meanwhile.

## Fix
Showing a position drops the values that were given back, and no value up to it can be given back later.

## Cost
Such a read can leave a gap in the ids, as a rollback does.

## Test
`a_value_that_a_sequence_has_shown_is_not_drawn_afterwards`, in `crates/sql/src/group/tests/mod.rs`.
