# W30: a node whose start the metadata store had forgotten was never used again

## How it showed
About one simulator seed in 150 failed `SixCopies`, once seeds put back old metadata. A storage node started while an old copy of
the store was in place, and the operator then put the current one back, as the runbook says. The node ran and looked healthy to
itself, but its groups stayed at five copies until someone restarted it. No commit was lost.

## Cause
A node registered only when it started, and that write went with the old copy. If the node had begun a new disk, or moved to another
address, the holder never learnt of it. Otherwise `vouch` named an earlier boot, and had no effect on a recovery that waited for it.

## Fix
A node reads its registration about every twenty seconds. If that has a lower boot than its own, the store has gone back, and the node
writes its own again. It does not restart for that, since it would refuse to start on an old copy, and commits are to go on.

If the node drew its number from the old copy, the stored one may be higher. The node then starts again within its process, but only
if the registration names its address, requests reach it, and no holder has admitted it. Anything else could be a namesake's doing.

A node that is added while the old copy is in place still has to be restarted. Its missing registration looks like a removal.

## Cost
One read of the store by each storage node every twenty seconds.

## Test
`a_node_whose_start_the_store_has_forgotten_registers_again`, in `crates/sim/tests/scenarios/rollback.rs`.
