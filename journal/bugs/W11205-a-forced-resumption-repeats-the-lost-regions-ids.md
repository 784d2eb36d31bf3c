# W11205: a forced resumption repeats the ids of the region that was lost

## How it showed
A model testing standby regions promoted a standby after a disaster, lost that too, and forced the old region to write. Its payments got the ids of the lost ones, and `pg_xact_status` called a lost transaction committed.

## Cause
Both regions skipped the same margin from the same place. So did a second standby that was forced over the first.

## Fix
A region reads the handovers, and skips one margin more than any other that went on from the same history. A source that resumes skips two at least, since it may not know of its successor.

Two cases are left. A standby that is forced without the archive cannot know of a rival. And a promotion that a failover interrupts skips its margin again, which the handovers do not show.

## Test
`a_region_that_is_forced_draws_no_value_of_the_one_that_it_replaces`, in `crates/sim/tests/regions/times.rs`, and the unit test of `crates/region/src/handover.rs`.
