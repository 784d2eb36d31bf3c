# W1601: acknowledged nodes went on waiting when the right metadata was back

## How it showed
A model testing W504's fix acknowledged a loss on all six nodes, and then put back the store that had their commits. No disk was erased, but no node started either, so the volume stayed closed.

## Cause
A node asked whether the store still had the cut only after its wait for three sound copies. If the others wait too, that never ends.

## Fix
The wait also ends when the store lacks the cut, and the disk is then judged anew.

## Test
`an_acknowledged_disk_is_judged_again_as_soon_as_the_store_lacks_the_cut`, in `crates/sim/tests/scenarios/rollback.rs`.
