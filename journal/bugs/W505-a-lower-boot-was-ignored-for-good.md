# W505: a boot with a lower number than a forgotten one was ignored for good

## How it showed
Seed 15011657 failed `SixCopies`. A sound storage node answered everything, and the writer called it "not answering" for 90 s. Its zone had no other node, so its groups stayed on five copies.

## Cause
The node had started on an old copy of the metadata, which was then discarded. A claimant heard that boot, and the node restarted before it had been admitted or its mark recorded.
The new boot [drew a lower number](W1-two-boots-with-one-number.md), so its replies were taken for late ones. A node that is called but never admitted starts again
only if its registration [is not its own](W30-forgotten-registration.md), and this one was.

## Fix
Such a node now also reads the volume's marks, and starts again if they have a higher boot of its disk. A start takes a number above the recorded mark's.

## Cost
One more read of the store about every 20 s, by a node that is called and has not been admitted. It is ignored for up to about that long.

## Test
`a_node_that_draws_a_lower_number_than_a_forgotten_boot_is_not_ignored_for_good`, in `crates/sim/tests/scenarios/rollback.rs`, and that seed.
