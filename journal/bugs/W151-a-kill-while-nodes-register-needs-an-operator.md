# W151: a kill while nodes registered made recovery need an operator

## How it showed
In the simulator, with a zone away. All processes were killed, and the storage nodes were killed once more as they started. Recovery then waited for a fifth copy or for `vouch`, although no machine
had rebooted. Before the fifth reply was asked for, it had opened by itself.

## Cause
A boot registered its number, and only then wrote its first local mark. A death in between left a number without a mark, which looks like a boot on another machine. So does a registration whose answer
is lost, since the node then registers again. Nodes that start together are all in that moment together.

## Fix
The mark is written first, for each number that is about to be registered. A number that is marked and never registered does no harm: the next boot counts on from it, and a boot on another machine
[leaps](W1-two-boots-with-one-number.md) past it.

## Cost
Each start that dies before it has registered adds one in a million to the chance that a later boot elsewhere draws a number which this machine has passed.

## Test
`killing_processes_while_they_register_needs_no_operator_though_a_zone_stays_away` in `sim/tests/scenarios/doubt.rs`. In `protocol/tests/model/restarts.rs`, a death on either side of the
registration now counts as a mere kill, which must cause no doubt.
