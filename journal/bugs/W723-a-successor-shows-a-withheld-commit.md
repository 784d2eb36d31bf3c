# W723: a successor shows a commit that was being withheld (open)

## How it showed
By script, in a review of [the wait for V2](V2-old-metadata-opens-the-volume.md#the-ten-seconds). A replica was cut off with three nodes, which were replaced, and the writer was killed while it withheld a commit.
Its successor served a read that had this commit. The store was put back within the ten seconds, and the replica opened the volume without it. Before the wait was built, that commit was acknowledged and lost.

## Cause
A successor withholds only its own batches. Its cut has its predecessor's, where a read or a retry by key finds them.

## The attempt, and why it was undone
A holder made its engine the writer only once it waited for no change of seats. The test passed, as did the other scenarios and twelve of the promise checker's.
After the loss of the writer, a zone and a node, reads then waited ten seconds longer on every node.

But replicas take a holder that does not lead for one that is stuck. In seed 34005399, with sixteen database nodes and 400 groups, they deposed each holder after about three seconds of its wait.
Each had recorded its cut, so the allowance for a recovery never doubled, and there was no writer for over eighty seconds, until the run gave up. That seed passes without the attempt.
An outage that does not end is worse than this bug, which needs a restore of the store within those ten seconds. A whole fix needs a notice by which a waiting holder tells replicas that it is not stuck. That was not built.

## Test
`a_successor_shows_no_commit_that_was_withheld`, in `crates/sim/tests/scenarios/new_seats.rs`, is expected to fail.
