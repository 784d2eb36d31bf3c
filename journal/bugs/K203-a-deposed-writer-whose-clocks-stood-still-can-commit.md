# A deposed writer whose clocks stood still can commit again, through a restarted node whose cloned disk served its successor

Found by a model that went through the project's own records.

## How it showed
A deposed writer whose clocks stood still, or that reads a cloned store, can commit again through a restarted node whose clone served its successor. It was not tried again. The records are journal/restarted-disks.md.

## Cause
A writer counts a voter whose process has restarted if the machine's local mark proves the disk whole, and no clock shows that the writer was out of touch. The mark cannot know of a clone on another machine.

## The attempt
The cure of 9a91fd62, which doubts every restart, was put back behind a switch. The new scenario then passes, and so do the nine of `restarts.rs`. Of the first 335 scenarios that ran, three failed:
`a_process_that_restarts_on_three_copies_needs_no_operator`, and two others in which a process restarts while a zone and a node are out. Each then needs `vouch`.

That is P1's failure with one killed process, which P6 says costs only time. So the cure was not taken. No narrower one exists, since a writer whose clocks stood still sees the same messages at the same times in both histories.
Nor would it close the loss: if the original is paused instead of restarted, the writer sees no restart at all.

## Status
Open. It takes stopped clocks, a clone that passes for its original, and restored metadata together. [Fewer clones pass now](O1-copy-erases-the-original.md#weighed-again).
`a_disk_that_a_clone_has_stood_in_for_does_not_confirm_a_writer_whose_clocks_stood_still`, in `crates/sim/tests/scenarios/lapses.rs`, is expected to fail.
