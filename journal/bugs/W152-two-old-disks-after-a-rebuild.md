# W152: after a rebuild, two old disks could outvote two late nodes

## How it showed
In the simulator. The metadata was rebuilt with an account of one node from before it had taken a seat, so its predecessor got the seat. Two disks had been put back, and that node and one other were late
to start. Five voters answered that all lacked the last commit, and the volume opened without it.

## Cause
A silent node's account may be out of date, so recovery waits until the silent and the lost nodes, with the old disks that it allows for, cannot be all four copies of a commit. That rule allowed for
one old disk, while the count of replies had come to allow for two.

## Fix
It allows for two, unless an operator has vouched for all but one of the disks that answer.

## Cost
The first recovery after a rebuild waits if two nodes are silent or lost, where it waited at three. Start them, or rebuild with `--lost`.

## Test
`two_old_disks_and_a_former_voter_do_not_outvote_two_late_witnesses_after_a_rebuild` in `sim/tests/scenarios/rebuilding.rs`.
