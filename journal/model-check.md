# Model-checking the shipped state machines

**Decision.** The model checker explores plain data, and rebuilds the shipped state machines from that data for each
decision. So it checks the code's own answers without enumerating the code's state.

**Problem.** A model of the protocol proves nothing about the code, but the code's own state (maps,
timers, byte buffers) is far too rich to enumerate for six nodes.

**Choice.** The model's state is plain data, and its nodes are kept sorted, since nodes that play the
same part are interchangeable. For each decision (is this batch durable, where is the cut, may it be
recorded, may this seat change hands) the shipped `Quorum`, `Recovery` and `Changes` are rebuilt from
that data and asked. Storage nodes and the metadata store are modelled; the simulator runs the real
ones.

**What failed.** The first version kept every report and acknowledgment for ever. Two rival
recoveries of one batch in one group came to 2,835,077 states, and no scope with two batches ended in
40 s on 12 cores. Erasing what can no longer bear on a decision (reports once the cut is made, all
knowledge of a recovery that has lost its epoch) and showing a recovery at most four reports brought
that scope to 22,483.

| Scope (quorums 4/6 and 3/6) | States |
|---|---|
| One batch in two groups; a node is told the durable point | 695,961 |
| Two batches in different groups | 642,304 |
| Two rival recoveries | 22,483 |
| The same, and each successor writes | 13,998,486 |
| A seat changes hands, before or during a recovery | 2,731,422 |
| Two batches, with gaps in two groups | 30,910,013 |
| A seat changes hands under two rival recoveries | 31,208,221 |
| A seat changes hands between two batches | 381,895,461 |

The last three, and the one of 14 million, are too long for CI; run them with `--ignored`. None broke a property. One disk's restarts have [a model of their own](old-disks.md). **Left out:** rolled-back disks and marks, leases, folding, and liveness.
