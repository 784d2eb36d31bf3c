# Stand-ins, slots' terms and silent replicas

A model that had written none of this tried to break it, on a crowded machine. **No commit was lost, and no new wait for an operator was found.** It found and fixed
[W9570](../bugs/W9570-a-silent-relay-cost-sound-nodes-their-seats.md) and [W9571](../bugs/W9571-the-first-node-heard-again-ended-the-replicas-links.md).

## Stand-ins, in the simulator
| Seeds | Code | Failed | Reached the stand-ins |
|---|---|---|---|
| 600 from 7,310,000 | Before W9570's fix | 0 | 36 |
| 600 from 7,320,000 | After | 0 | 42 |
| 500 from 360,000,000, a new range that keeps a zone out | Before | 0 | 365 |
| 700 from 360,001,000 | After | 0 | 466 |

| Also tried | Result |
|---|---|
| Runs of overlapping pauses, so that standbys become ready at different reviews: 78 timings | No node was ever left in every group |
| A relay pauses, or the writer does, with fsyncs of 1 ms | No other node's seat moved |
| The same with fsyncs of 120 ms | W9570. The writer's pauses then moved seats too, in zones of 44, and were not tried again after the fix |

By reading, the trial for ties ignores learners of an earlier review that are not yet seated. No timing turned that into a tie, and the record that seats them would add empty groups while the silent node still counts as up.

The unit test of the end of a volume passes. Deletions may go at most 256 MB past the usable pages, so they stay within the last 2 GiB. No volume of that size was made.

## Slots, on real processes
| Tried | Result |
|---|---|
| PostgreSQL 15's subscriber, ours, `pg_recvlogical` and pgjdbc, on two databases. Every process was killed and every local mark removed six times: in mid-stream, idle, in quick succession, and with a failover afterwards | None was refused, and all eight had every row |
| The same on slots that 8beeb251 had made and streamed, with the upgrade at the first cut | The same. An upgrade from catalog 9 was not tried |
| A start that was never sent, after such a cut | Refused, so the cuts were unproven |
| A site restored from a live copy and from a stopped one, with a slot in a second database. Starts in the copy's term, in a later one and in the new one, after peeks and further failovers | All 18 were refused, and the last kept position was accepted |

By reading, a slot with no recorded term has only the drawn start to guard it, and a slot that has passed a position checks nothing. The manual now says both.

## Logins and the gateway, on real processes
| Tried | Result |
|---|---|
| Twenty logins at once against limits of 5 for a role and 3 for a database, directly and through a gateway; after `SET ROLE`, terminations, failed logins and switchovers | Exactly the limit got in |
| 900 sessions with 120 KB of prepared statements each, through three switchovers | All answered rightly, within about 3 s |
| A replica paused for 1.2 s; for 3.5 s | Nothing ended; its open transactions ended, and idle sessions moved |
| All database nodes paused for 3.5 s | W9571 |

By reading, a gateway that stops in the middle of 16 large states holds up other gateways' large states until those logins time out. That was not tried.

## Planted bug 86
The engine's `rounds_that_are_cut_between_changing_parents_lose_no_row` caught it in six runs of six, so no test was added, and the patch now names that test. It needs a tree of three levels, and also a separator that is a row's whole key.
The generated rounds miss it, probably because their keys differ before the last byte. The seeds still do not catch it.
