# W505, W507: a boot with a lower number than a forgotten one was ignored for good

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

The fix has a narrow bug of its own, W507, which is open. If a clone is running and has never been admitted, and the node's registration alone is written back to the clone's,
the clone now starts afresh, and took the original's seats in 6 of 12 timings. No commit was lost in any, and the original's disk was kept. With the whole store put back the original kept
its seats in all 12. That is less likely and no worse than a node that is ignored for good, so the fix stays. Waiting for three such looks in a row might mend it, and was not tried.

## Test
`a_node_that_draws_a_lower_number_than_a_forgotten_boot_is_not_ignored_for_good`, in `crates/sim/tests/scenarios/rollback.rs`, and that seed.
`a_running_original_keeps_its_seats_when_its_registration_is_put_back_to_a_clones`, in `namesakes.rs`, shows W507 and is expected to fail.
