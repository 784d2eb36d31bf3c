# W11205: a forced resumption repeats the ids of the region that was lost

## How it showed
A model testing standby regions promoted a standby after a disaster, lost that too, and forced the old region to write. Its payments got the ids of the lost ones, and `pg_xact_status` called a lost transaction committed.

## Cause
Both regions skipped the same margin from the same place. So did a second standby that was forced over the first.

## Fix
A region reads the handovers, and skips one margin more than any other that went on from the same history. A source that resumes skips two at least, since it may not know of its successor.

Two cases were left. A standby that is forced without the archive cannot know of a rival. And a promotion that a failover interrupts skips its margin again, which the handovers do not show.

## The second fix
- A standby that cannot read the handovers allows for a resumed source, and so skips three margins.
- Counting cannot order two regions that are both blind, and a clock can. A region that has or may have a rival also skips 100,000 values for each second since the histories parted. So the later lies beyond all that the earlier drew.
  A random distance was the other idea. It needs no clock, but puts the later region below the earlier half of the time.
- A leader that inherits a promotion repeats the takeover's record once for each margin that it may skip again, so a later rival counts those.

The cost is a larger jump: 8.6 billion for a region that is forced a day later, or a tenth of what is left of a narrower sequence. A first takeover, and a move that is only called off, skip what they did.

**What is left.** A region that takes over with no sign of an earlier, blind rival lies below that rival, and reaches its ids after some ten million of its own. Its inputs are those of an ordinary disaster,
so it could do better only if every disaster made the larger jump. And two regions that both meet the bound of a tenth land on the same values.

## Test
`a_region_that_is_forced_draws_no_value_of_the_one_that_it_replaces`, in `crates/sim/tests/regions/times.rs`, the two beside it for a blind standby and an interrupted promotion, and the unit test of `crates/region/src/handover.rs`.
