# W1000: each automatic hand-over doubles the node's next wait, even if it succeeded

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** a writer without the store "hands over in about ten seconds" (P74); a `last_resort` one after 5 s (P97). **Needs:** an ordinary fault, repeated within 20 minutes.
**Shows:** Four cuts from the store took 9, 14, 24 and over 35 s. 2 of 2. A `last_resort` writer stayed 5.5, 10.5 and 20.4 s (1 of 1). By the code it reaches ten minutes, with no repair meanwhile. **Control:** the node is restarted in between: 8 or 9 s each.

## Cause
`Succession::poll` in `crates/protocol/src/recovery/succession.rs` doubles `evidence` against a successor that fails, but does not reset it after one that worked.

## Fix
The wait goes back to five seconds once another writer is seen to commit five seconds after this node stepped down, or hands the epoch back.

## Test
`a_hand_over_that_worked_does_not_delay_the_next`, in `crates/sim/tests/scenarios/stewardship.rs`.
