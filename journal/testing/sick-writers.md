# A try of the handover of a sick writer

A model that had not written [the change](../sick-writers.md) tried it on loopback, with six storage nodes and three database nodes, built with the `edit` profile.
The machine was crowded, at a load average of 70 to 140 on 32 cores. Each row is one run. To starve a node was to stop it for 90 ms in every 100.

## False verdicts
| Case | Looks at `status` | Nodes named, or new epochs |
|---|---|---|
| 64 unpaced clients for 15 s | 22 | None |
| The same, with the running writer pinned to one core | 21 | None |
| The same for 20 s, on nodes started with 1, 2 and 32 cores | 30 | None |
| On those, a `COPY` of 600,000 rows, and then six reports on the replica with two cores | 34 | None |
| Twelve reports on a running replica that was pinned to one core | 17 | None |
| Three clusters, two of them flat out, and six busy loops, all on two cores, for 58 s | 299 | None |

The waits that were read in the last two cases were at most 18%, far from the threshold of 40%. So these cases say little about a host that hovers near it.
No real CPU quota was tried, and no narrow or lossy link. In the simulator a replica that fills a small quota is named sick ([W8851](../bugs/W8851-a-replica-that-fills-a-small-quota-is-named-sick.md)).

## Through HAProxy
Four clients wrote and two read. The checks used no TLS, so a paused node failed them more slowly than with the shipped file.

| Fault | Result | Longest gap in writes |
|---|---|---|
| `db-1` is paused, and `db-3` takes over | Every client moved | 1.7 s; 3.7 s with the earlier file |
| `db-3` is paused, and `db-2` takes over | Every client moved | 3.7 s, as with the earlier file |
| Both replicas are starved | Both were named, and the readers went on | 0.1 s |
| The writer is starved | One handover | 1.0 s |
| All three are starved | No handover, no node named and no session closed | 0.3 s |
| The writer is starved, and both replicas are paused for 8 s | No handover. The readers waited throughout | 0.2 s |

While the checks of two nodes say that each is the writer, HAProxy sends new connections to the later one in its file. That is why the first two rows differ.
The cost of a trial to payments was not measured apart from that of the sickness.

## A sickness that follows the role
Whichever node was the writer was starved for 70 s. The role moved at 5, 9, 13, 28, 43 and 58 s, so the back-off works. The ledger had all 6,894 acknowledged payments.

## Mixed releases
A new replica made a writer of 24123688 count undecodable frames ([W8850](../bugs/W8850-a-probe-aside-alerts-on-an-older-writer.md)). After the fix the same steps added none.
A starved new writer, beside an old replica and old storage, handed over, and no old node logged a bad frame.

## The promises
| Check | Verdict |
|---|---|
| The alerts' test | Passed |
| `one-address`, seed 888126955, before the fix of W8850 | Passed: 12 faults and 11,588 acknowledged commits, with none lost and a longest gap of 1.34 s |
| The record of requests, seed 252572, after that fix | Passed: 9,624 confirmed transfers, 7,351 reads and 4 restores |
| `doctor.py` on that record | **Failed**: it caught 35 of its 36 forgeries |

The missed forgery removed the 30th of a connection's 38 notifications. None of the eight after it was for either of its accounts, and the rule finds gaps by each account's versions.
So the forgery broke no rule. The doctor now removes one that a later one for the same account follows. It then caught all 36. The rule and the record are unchanged. Nobody else has checked that change yet.
