# W9221: lost pulls raised the patience, and put off the copy that would end a stall

This is most of what [W8751](W8751-lost-messages-slow-urgent-repair.md) had left untraced. It cost time, and no data.

## How it showed
A zone and a node are lost, and 30% of the messages between peers. A few groups then lacked their fourth copy for half a minute after all the others had it.

## Causes
- **Patience.** An answer was timed from the oldest pull that its peer owed. If that pull was lost, the prompt answer to the next seemed to have taken most of the patience, which then doubled.
- **The donor.** A segment copies layers once a donor has offered them and three tries have found no slices in memory. With the other peers dead or suspect, those tries went to the donor itself, and one
  lost message forgot it. One segment pulled for over 20 s in this way.

## Fix
An answer that comes in time is timed from its own pull. A copy starts as soon as the turn comes back to the donor.

| Code | Seconds until the next commit, in eight timings of the simulator |
|---|---|
| Before | 40, 45, 31, 39, 52, over 90, 14, 65 |
| With the patience fixed | 37, 13, 22, 24, 28, 39, 14, 19 |
| With the donor fixed | 21, 13, 24, 13, 20, 9, 10, 10 |
| With both | 11, 14, 10, 10, 12, 15, 10, 16 |

Sixteen more timings with both took 7 to 24 s, and 15 in the median.

## Test
`lost_pulls_neither_raise_the_patience_nor_put_off_a_copy` in `crates/sim/tests/scenarios/congested_repair.rs` runs the first four timings, and allows 25 s. It fails without the donor's fix, but would pass with that alone.
