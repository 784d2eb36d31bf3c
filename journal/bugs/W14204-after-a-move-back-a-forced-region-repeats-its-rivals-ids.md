# W14204: after a move back, a forced region repeats its rival's ids

## How it showed
A model testing the fixes of regions moved from west to east and back, forced east, and then forced west. West began a million ids below east's lost payment, and then gave out the same id. It is a regression of [W11205](W11205-a-forced-resumption-repeats-the-lost-regions-ids.md)'s second fix.

## Cause
Each region skipped by the most margins and the earliest time in the archives that it knew. East counted from the first move, whose takeover it had renewed, and west from the second. Both counted three margins.

## Fix
No region can work out another's skip, since that rests on what the other knew. So the lineage now has the total that a history has skipped, and a region notes its new total in each archive where it makes a handover.
A later rival first catches up with the highest total of any other region, and then adds its margins and its time as before. Those remain the only guard against a region that could note nothing.

Counting from one common time was the other idea. But the margins disagree too: on paper, counting them alone puts the fifth of a series of forces below the fourth.
The cost is one more small object for each promotion that skips, and a larger jump. The bound of a tenth still applies, so narrow sequences remain part of W11205.

## Test
`each_region_that_is_forced_in_turn_begins_beyond_all_earlier_values`, in `crates/sim/tests/regions/times.rs`. It fails with the fix taken out.
