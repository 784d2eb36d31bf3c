# W8751: lost messages slow urgent repair more than they did

Found by a model that had not written the change, in [its try](../testing/lifetimes-repair-and-maintenance.md). It cost time, and no data.

## How it showed
A zone and a node are lost from nine nodes with 30 groups and 9 MB, and messages between peers are lost at random. Each cell has the seconds until the next commit, in four simulated runs.

| Messages lost | Repeats without an empty step | [One empty step](../congested-repair.md) before each | Up to five, 40 ms apart |
|---|---|---|---|
| 5% | 2.1 to 2.2 | 2.1 to 2.5 | Not run |
| 15% | 2.5 to 6.7 | 7.2 to 15.5 | 3.3 to 9.6 |
| 30% | 10.0 to 23.2 | 51.9 to 98.3 | 15.6 to 70.2 |

Real links are TCP connections, which lose a message only when they break or their queue is full, so such rates should be rare.

## Cause
A step has four tries, or two if it is large. A repeat needed four messages to arrive where it had needed two, and a lost empty step used up a whole try.

## Fix
Sending the empty step up to five times was not enough. A step is now repeated as often as the link drains, until its source has been silent for 2.5 s, and the empty step until it is answered.
A source whose disk is slow is asked again every 0.6 s at most, and only if one of its threads was free to answer the empty step.

With 18 MB and 30% lost, commits then waited 49, 24, 16, 54, 86 and 39 s in six timings. The code without empty steps took 20 s in the first timing, and over 90 s in the second, which ended that run.
Most of that time went into pulls. Since [W9221](W9221-lost-pulls-held-up-urgent-repair.md) commits wait 7 to 24 s, so such a link is still slow.

## Test
`urgent_repair_is_not_held_up_for_long_by_lost_messages` in `crates/sim/tests/scenarios/congested_repair.rs` runs the first two timings, and allows 50 s. That limit was a guess, made before the first run.
Two of the six timings exceeded it before W9221, and none of 24 does since.
