# Sick parts: where each target stands

Clean failures cost a second, and partial ones once cut the rate by three quarters for minutes. This entry gathers each fault's latest figure from the entry that it links.
Most are single runs on a crowded machine. Only those marked † were taken for this entry, all in the simulator.

| Fault, under load | Target | Before | Now | Designs tried | What stands in the way |
|---|---|---|---|---|---|
| A zone is out, and one disk adds 100 ms | p99 within 1.2 times, throughout | 207 ms for 121 s | **Missed for one second,** at 205 ms. The median second has 12.8 ms against 13.4 | [Moving seats to standbys](slow-voters.md), shipped. [3+3](lending-seats.md) kept 3 ms, but 6 of 199 seeds never served again | A verdict takes half a second. Only counting the standbys beforehand (2+3+3) needs none, and R9 and R13 assume six voters |
| The same, and a node dies | No stop over 0.1 s | 2 to 5 s | **Missed:** 0.41 s in the simulator, and [0.45 s on 24 machines](first-bad-days.md). Zones of three still take 2.1 s | [Stand-ins](stand-ins.md), shipped; 3+3 took 3 ms | Silence must be told from a busy moment, which lasts up to 0.2 s |
| Three voters are slow, by disk, CPU or link | Normal within 2 s | Seven eighths of the rate lost | Met: 0.66 to 0.90 s in the simulator, and one slow second on processes | [Timing one slice for each node](slow-voters.md) | Nothing moves if most busy nodes are slow, or if a link only loses a few packets |
| The writer is starved, or its link is narrow or lossy | Hands over within 5 s | Never | Met in three cases of four: 2.9 to 4 s. **No handover** on one shared core at a load near 300, where a failover came after 18 s | [Compare, then try the replica](sick-writers.md) | A machine that is busy all over has no better node. Loss of incoming packets alone shows no sign |
| A client vanishes with the hot row | 3 s | 76 s | Met: 1.9 s | [Probes on demand](vanished-clients.md) | A client that has shown loss gets 10 s, and the holder of a session's advisory lock 75 s |
| DDL waits behind a report | Payments queue only where PostgreSQL's would | 4.6 s behind a report of 5 s | Met for the wait on partitions; no time is recorded | [Waiting outside the queue](partition-ddl-waits.md) | A plain index build on one partition stops the writers of all |
| The archive pauses, or merely runs | One node maintains it, within a budget | Every copy swelled, to 2 GB | The other five grow by 2 to 30 MB. The one had 725 MB after 20 minutes | [Packing twice running, and giving memory back](archive-memory.md) | **The budget is not enforced,** and no run had the main job's rate |
| 10,000 logins reach a starved writer | In order, and payments first | 627 were in after 60 s | All in after 24 to 40 s, with none failing. Payments' p99 fell from 138 ms to 63 | [Oldest first, with a niceness](logins-in-order.md) | The niceness does nothing under a CPU quota |
| Urgent repair on a congested link | 80% of the link | Never ended | 80 to 86%† for long copies, and **60 to 71%† for short ones or tiny segments** | [Fewer headers and repeats](congested-repair.md); [all three sources](copying-by-pages.md), not shipped | See below |
| The writer's zone and a node are lost | Look-ups within 3 s | Until every fourth copy is whole | 2.4 to 2.5 s† with small segments, and **3.08 s† on 300 nodes.** **With large ones they still wait for the copy** | [Stand-ins during recovery](losing-the-writers-zone.md) | See below |
| Storage nodes restart while etcd is down | A known disk rejoins | It cannot | **It still cannot** | None | A start takes its boot's number from the store, and learns there that it is condemned or adopted (R9, R16) |

Overload alone moved no seat and no writer in ten simulated minutes of each of eight cases. [The clock group](clock-group.md) and [the front group](front-group.md) are recorded, and not built.

## The fourth copy
A zone and one of nine nodes are lost, with 250 batches waiting. Two takers copy two thirds of the volume, and only their inward links are narrow. The share is the links' least time over the whole stop.

| Volume, MB; groups | Each link, MB/s | Commits stop, s | Share | Copies' bytes, MB | The leader's, MB |
|---|---|---|---|---|---|
| 60; 200 | 0.6 | 56.5 | 60% | 52 | 14 |
| 60; 200 | 2.5 | 11.5 | 71% | 44 | 8 |
| 240; 200 | 2.5 | 41.2 | 80% | 178 | 23 |
| 240; 3 | 5 | 19.0 | 86% | 167 | 11 |
| 240; 3 | 25 | 4.7 | 70% | 164 | 3 |

**In every run both links are full from the first second to the last.** So drawing on three sources would gain nothing here. The last row loses only the second in which the loss is noticed, and has 89% after it.
The rest is the leader's: waiting batches that it sends again, and a whole assignment and a call to catch up for each of 200 tiny groups' changes. The first row is worse than [the 72% measured before](congested-repair.md), and the cause was not found.
Seating all short groups in one record would save assignments, but at most 8% in that row and nothing with large segments, so nothing was changed.

No segment here had over 82 MB. On a real disk, [one of 3.5 GB](large-segments.md) was copied at 111% of `dd`'s rate. **One of 10 GB has not been timed on this code.**

## Look-ups before the fourth copy
Stand-ins shorten the wait for a seat, and leave R7 as it is: nothing opens until four copies of every group hold the cut. So look-ups return with commits, and the stops in the table above are theirs too if the writer is among the lost.
A replica would have to read at a point that no later recovery can cut off, and know that no later writer has committed. Three fenced copies give neither: the kept tail may have one copy, and R10 needs a confirmed writer.
The design that might work gives only the slices above the durable point a fourth home, and records the cut on that. It needs a kind of copy that R8 and R9 do not have, and was not modelled. Until then, `standbys = always` is the cure.
