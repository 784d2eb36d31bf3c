# W501: the simulator's operator overlooked a drain that it had restored

## How it showed
Seed 13003390 failed `SixCopies`. In a zone of two nodes, one had an empty disk and was given no segments.

## Cause
The simulator was wrong. One fault drained that node. Another then swapped the metadata store for an old copy, the first called its drain off on that copy,
and the second put the current store back. So the node was still to be drained, as `status` said, and a node that is being drained rightly gets no segments.

## Fix
Once all is healed, and only if metadata was put back, the operator calls off each drain that the writer still shows. The demand for six copies, and its limit, are as they were.

## Cost
None.

## Test
That seed, in `crates/sim/seeds-that-failed.txt`.
