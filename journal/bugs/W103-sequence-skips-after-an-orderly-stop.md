# W103: a sequence skips values after an orderly stop (open)

## How it showed
A sequence with `MAXVALUE 30` that had given one value was exhausted after `down` and `up`.

## Cause
The writer logs a position some steps ahead, and the next writer starts from there. `down` stops all nodes at once, so the writer has
nowhere to log the exact position.

## Fix
None yet. The writer would have to log its counters' positions before a hand-over, and `down` would have to stop it before the storage nodes.

## Cost
None.

## Test
`checks/known-bugs/W103-sequence-skips-after-an-orderly-stop.py`, which is expected to fail.
