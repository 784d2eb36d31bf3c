# N141: The simulator was weakened in 98025f1c

Found by a model reading the project's records.

## How it showed
The simulator was weakened in 98025f1c. Five of 1,570 seeds that kept two cuts failed, and one of those volumes waited. Once a cut is forgotten, a seed now checks neither the archive's retention nor progress without a zone. A quarter of all seeds keep two cuts.

## Cause
A disk that has missed every kept cut is condemned. The simulator's budget of harm (`fault/harm.rs`) does not count such a disk, so it may destroy a zone beside it. In seed 52001209 all of zone c is condemned so,
and zone b is emptied two seconds later, which leaves two copies. Any change of timing moves this to other seeds: 2 of 1,500 met it in one build, and none in another. The budget was left as it is, since counting those disks would weaken the seeds again.

## Fix
In part. Seed 171 met this after a change of timing: a voter that was away for two cuts was condemned, beside three disks that had been put back.
A leader now forgets no cut while some voter has not answered it, up to four times the usual number. So a zone may miss 4,000 failovers, and in those seeds eight.

That moves the limit, and does not remove it: the seeds' allowances and both expected failures stay. It costs a history of up to four times the size while a voter is away.
To remove it, the metadata must record how many cuts each voter has, and keep just the next one for it. That is a new stored field and a history with gaps, and was not built.

## Test
[A stricter simulator](../stricter-simulator.md) has the verdict and the expected failures.
