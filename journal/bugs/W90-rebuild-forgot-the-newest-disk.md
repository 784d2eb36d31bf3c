# W90: a rebuild forgot the newest disk that it was shown

## How it showed
Two nodes of six missed some commits, and three others were put back to older copies. The metadata was lost. `rebuild-metadata` was
given all six folders, and then every node but the one with the current disk was started. The volume opened without 737 acknowledged
transfers, although the tool had read a disk that knew them to be durable.

## Cause
The rebuilt metadata had no durable point. Recovery had five replies, which outvote two old disks but not three.

## Fix
The rebuild records the highest durable point that any of its disks was told, with its digest (R17). Recovery makes no cut below a
recorded point, so it waits for a disk that has those commits. A point that the history annuls is passed over, and so is one without a
digest, which only a disk of an earlier build has.

## Cost
`inspect --json` has a new key, `digest`. If the only disk with some durable commits is given to a rebuild and is then lost, the volume
stays closed until the metadata is rebuilt without it.

## Test
`a_rebuilt_volume_waits_for_commits_that_only_one_of_the_disks_knew_of`, in `crates/sim/tests/scenarios/recovery.rs`, and the outside
scenario `old-disks-rebuilt`.
