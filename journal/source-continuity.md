# Proving that a source goes on where it left off

**Decision.** A subscription stores, with its position, the source's timelines and the position and time of the last commit that it got.
It checks the timelines before it takes anything, checks the slot once it holds it, and has PostgreSQL send that last commit again.

## The problem
A position says how far a subscription has read, and not in which log. A source that has lost the end of its log writes other commits at the same positions.

| The source | Is caught by |
|---|---|
| Is a lagging standby that was promoted, or was restored to a point in time | Its timeline at the position, with that timeline's start. Tables' copies count, as they may be ahead of the stream |
| Has had its disk put back, and keeps its timeline | The replay: from the last commit up to the position, it must send that commit and no other |
| Has a slot that was advanced or made again | The slot's position, read on a second connection after `START_REPLICATION` |

A slot that has passed the last commit shows that the source's disk is from after it, so only the rest is replayed. The source is told no position until the replay has ended.
Otherwise its slot would pass the evidence, and the next attempt would succeed. Ledgerline as a source needs no replay, since it uses no position twice.

## The choices
| Rejected | Why |
|---|---|
| A field in the stored position | 0.2.0 refuses unknown fields, and may become the writer during a rolling upgrade. It never reads the history's own row, and a history for another position is ignored |
| Making "its log ends behind" permanent | It misses a source whose log has grown before the next connection, and punishes a wrong address for good |
| Holding the slot during the copies | The stream would have to be read, and kept, for hours |

## Costs and limits
Each commit of a subscription writes one more small row. Each start opens one more ordinary connection, and may receive one transaction again.
A promotion that lost only log without published changes is refused too.

A disk that is put back to between the stream's position and a newer first copy is caught only while its log is shorter than the copy's position.
A source that is a standby has only the replay. A subscription of 0.2.0 trusts the log that it finds at its first start.
