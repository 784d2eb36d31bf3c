# W8751: lost messages slow urgent repair more than they did

Found by a model that had not written the change, in [its try](../testing/lifetimes-repair-and-maintenance.md). It is partly fixed. It costs time, and no data.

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

## Fix, and what is left
The empty step is sent up to five times. At 30% repair is still slower than it was, and why was not found. An idea that was not tried is to repeat a step as
often as the link drains. A slow disk might then be asked for many copies of one chunk.

## Test
`crates/sim/tests/scenarios/congested_repair.rs` has two expected failures, with 18 MB and 30% lost.
`urgent_repair_is_not_held_up_for_long_by_lost_messages` allows 50 s, and its first timing takes 65 s. That limit was a guess, made before the first run.
With a single empty step that timing takes over 90 s, so the test then fails in another way than expected.
`urgent_repair_ends_though_many_messages_are_lost` allows the stage's 90 s, which the second timing exceeds. The code without empty steps was not run against either.
