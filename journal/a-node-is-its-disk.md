# A storage node is named by its disk

**Decision.** A storage node's identity is a random id that its disk draws when it is formatted. A wiped or
condemned disk is therefore a new node that belongs to no group, and no quorum can count it.

**Problem.** R9 says that an empty, old or damaged disk does not vote. If nodes are known by name or
address, that needs a check on every path that counts something, and a verdict that must be recorded
before the node says anything.

**Choice.** A disk draws a random id when it is formatted, and every message names the id that it is
for. A wiped node is then simply a stranger at a known address: it has no seats, so no path can
count it, and repair treats it like a new machine. A condemned disk takes a new id in the same way.

Three things followed that the design had left open.
- *An empty disk condemns nothing.* The design records the verdict on an empty disk "for good". But
  a fleet started once with its data volumes not mounted would then have lost every vote for ever.
  Here the old id is only superseded; if its disk is put back before its seats have been given away,
  it is held against its mark like any other.
- *A boot may not write until the leader has admitted it.* Otherwise a rolled-back node can fill its
  holes, restart again unseen, and show a position above the one that it lost.
- *A learner is nothing special to a storage node.* It is a segment whose hole starts at the
  beginning. Only the leader knows who votes.

Learners are recorded in the metadata before they start copying. That costs a write, and gives
segment ids that are never reused and repair that resumes across a failover.
