# Hundreds of storage machines

**Question.** [Narrow stripes](narrow-stripes.md) make a batch reach 24 nodes whatever the fleet's size. On one machine, hundreds of nodes share 32 cores, one disk and a
network without delay, and the simulator charges nothing for connections or for etcd. So neither can say whether, on separate machines:

1. 60,000 payments a second have the same p99 on hundreds of storage machines as on 24, and whether that is within 25 ms;
2. commits resume within 3 s, with none lost, when the writer, its zone and a busy node of another zone go at once;
3. six copies come back without starving commits.

We ask on 300 machines first, and on about 1,000 only if those show no fault that we could mend first.
