# Rebuilding metadata that was lost during a repair

**Decision.** `rebuild-metadata` drops a learner, which is a segment that was still copying, if four of the six old
voters hold all that it holds.

**Problem.** One [rehearsal](rehearsal.md) in three failed at `rebuild-metadata`, and had not kept the reason. The likely one was
then shown on purpose: lose the store during a drain, and the rebuild refused for good, because any
learner made it refuse. A learner may indeed have become a voter unheard, and counted for commits. But
if four of the six old voters hold all that it holds, those commits are on four of them anyway. So the
rebuild now checks that, and drops the learner. It still refuses if a learner is ahead, or if seven
segments say that they vote.
