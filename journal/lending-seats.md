# Lending an absent zone's seats (3+3)

**Decision.** Not shipped. While a zone is out, groups stay at 2+2, and [a standby takes a slow voter's seat](slow-voters.md) within a second. Lending was much faster and lost no commit,
but it waits in histories where the promises say that commits go on. Its code is in the history, as "Lend an absent zone's seats to the standbys of the other two".

**Problem.** With four voters left, every commit waits for the slowest of them, while two caught-up standbys go uncounted. A model of 999 nodes whose disks stall 0.1% of the time had 41% of commits late, and 0.2% with three voters in each surviving zone.

## What was built
- The standbys `b3` and `c3` become the learners of `a1` and `a2`, and are seated as any learners are (R8). `a1` and `a2` stay in the layout as standbys.
- One function counts durable copies, at most two in a zone, for commits, both sets of R8 and R7's copy. Echoes, fences and witnesses count any four.
- A seat changes zone once the new set *as a whole* holds the log. So the seats return as soon as the zone answers, before it has caught up.
- Groups without pages lend nothing, so that witnesses remain in three zones. The volume gains some if it has none.

Not built: a relay lane for the third voter, the gate for upgrades, and the new count in `status`, in the room for writes, in restores and in a replica's decision to take over.

## What it gains
In the simulator, with 12 small groups, a batch every 10 ms and zone a out. Each figure held in three timings, or the range is given.

| | 2+2, quick seats | 3+3 |
|---|---|---|
| From the zone's loss until ready, with a grace of 3 s and almost nothing to copy | 3.31 s | 3.41 s |
| p99 with no other fault | 3.0 ms | 2.5 to 3.0 ms |
| p99 in the first 5 s of one disk that takes 100 ms | 183 to 192 ms | 3.0 ms |
| p99 in the next 5 s | 3.0 ms | 3.0 ms |
| p99 on 18 nodes whose disks each stall for 100 ms, 1% of the time | 93 ms | 3.0 ms |
| Commits stop when one more node dies | 2.11 s | 3 ms |
| Commits stop when zone a resumes from a pause and zone b fails at once | 313 to 463 ms | 463 ms |
| The same 150 ms later; 1.5 s later | 3 ms; 3 ms | 63 ms; 3 ms |
| The same three, if the writer is killed too | 66 to 116 ms | 66 to 216 ms |

## Is it as safe?
As far as it was checked, yes. A model of one group and two batches, with the shipped `Quorum` and `Changes`, has 253,084 states. In each, every commit is on four recorded voters and outlives any zone and any node.
Counting any four fails at 3+2+1, as had been argued. With no group left at 2+2+2, the witnesses cannot be found once a second zone fails. The model has no rival leaders or old disks, and no planted bug was run in the simulator.
No seed below broke a rule of safety.

## Why it lost
**A zone and a node can take four of the six voters.** That is harmless while the first zone is out, since 2+2 would be no better. But it stays true after that zone has returned, until a leader has recorded the seats' return.
I guessed that this window was a few tenths of a second. It has no end if there is no writer or no metadata store, and those are likely on the day that zones come and go.

| 199 seeds in which zones are often out, with their other faults | 2+2, quick seats | 3+3 |
|---|---|---|
| Seeds in which a seat changed zone | 0 | 123 |
| Seeds in which the cluster did not serve again, with no more absent than the promises allow | 0 | **6** |

I traced one of the six, seed 600000108. The others' messages also show groups that lack a third vote, a fourth copy, or a reply beside a restarted disk, and some may be faults of the trial code.

1. Zone c fails, and its seats are lent: `a1 a2 a3 b1 b2 b3`.
2. Zone c returns, and `c2` begins to take a seat back.
3. A third of a second later, zone b and `c2` are lost. That is one zone and one node.
4. The group has two voters that answer. Both have every commit, but recovery needs three, so the volume stays shut. At 2+2+2 it would have had `a1`, `a2` and `c1`.

A second history is a scripted test, and the model finds it too.

1. Zone a fails, and its seats are lent.
2. The metadata store stops. Zone a returns and catches up, but its seats cannot be recorded.
3. Zone b fails. Four current copies in two zones are up, and nothing commits until the store is back. At 2+2+2, commits go on.

## What might work
Keep the absent zone's votes, and add the standbys' as a seventh and eighth: 2+3+3, where a commit needs two copies in each of two zones. A zone that returns then counts at once, with no record, and a zone and a node always leave enough to fence.
It was not built, because every count of R9 and R13 assumes any three or four of six.
