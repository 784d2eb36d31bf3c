# W1000: each automatic hand-over doubles the node's next wait, even if it succeeded

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** a writer without the store "hands over in about ten seconds" (P74); a `last_resort` one after 5 s (P97). **Needs:** an ordinary fault, repeated within 20 minutes.
**Shows:** Four cuts from the store took 9, 14, 24 and over 35 s. 2 of 2. A `last_resort` writer stayed 5.5, 10.5 and 20.4 s (1 of 1). By the code it reaches ten minutes, with no repair meanwhile. **Control:** the node is restarted in between: 8 or 9 s each.

## Cause
`Succession::poll` in `crates/protocol/src/succession.rs` doubles `evidence` against a successor that fails, but does not reset it after one that worked.

## Fix
None yet.

## Test
`checks/known-bugs/W1000-each-hand-over-doubles-the-next-wait.py`, which is expected to fail.
