# A standby region

## The problem
A drill that killed every process and restored from the archive took 15 s for 34 MB, and would take half an hour or more at 4 TB. A read-only restore neither followed nor could be promoted, and
a standby by subscription stopped at the first `ADD COLUMN`, and then repeated a sequence's value. Aurora's global database lags by about a second, and is promoted in about a minute.
The aim was a lag under 2 s at 60,000 payments a second over a round trip of 70 ms, a promotion in 5 s at any size, and planned moves without loss.

## What follows the log
| Option | Verdict |
|---|---|
| Storage nodes fetch the source's slices, under the source's LSNs | Not built. Every rule about epochs, cuts and marks would need a second meaning, and the standby could not record anything of its own. |
| The read-only node follows the archive, and promotion copies | Not built. Promotion would take as long as a restore. |
| **The leader appends each source batch as its own** | Built. Records do not depend on their LSNs, so storage, recovery and repair are as they were, and the engine needed no change. |

The new crate sits between the volume and the engine. An ordinary commit pays one atomic load for it. An ordinary failover pays nothing if the replica kept its cache, and one page read if it did not.

**Where the duty is kept.** The metadata store was the first thought. But it can be rebuilt from disks or be an old copy, and a standby that forgot what it is would take commits.
So the duty is a page, which is written in the same batch as the position. It names its cluster, or every restore of a standby's archive would be a standby too.

**LSNs.** It looked as if the standby's LSNs could ignore the source's. They cannot: the change log's keys are made of LSNs, and would go backwards after a promotion.
Raising the epoch at the promotion would put an election and a cold cache into it. So a standby stays in a later epoch all along, and jumps 16 ahead when the source reaches it.
To recovery a jump is a row of claims that died, so no rule changed, and the model check was left as it is.
A result is that a source's position would pass at once as `ledgerline.min_lsn` on the standby, which therefore refuses that setting.

**The work of a promotion.** Sequences must skip before any client draws. A gate in the engine's counters would have had to cover `setval` and `ALTER SEQUENCE`, and to survive failovers.
Instead a second, private engine leads for those few commits, while the node's own follows them and keeps its cache.
The margin is 10,000,000, which is 160 s at the peak. A `smallint` sequence would be used up by that, so none skips more than a tenth of what it has left.

## How the old region is stopped
| Option | Verdict |
|---|---|
| The command calls both clusters | Not built. It needs both regions' keys on one machine, does nothing for a region that returns later, and a command that dies halfway leaves no writer. |
| Database nodes poll the archive | Not built. They need no credentials today, and sixteen pollers would be most of an idle volume's requests. |
| **A claim among the archive's terms** | Built. Each round lists those anyway, and recovery already waits for the archive (R22), so a region that returns finds the claim before it opens. |

A planned move is then only a claim: the source logs its stop, and the standby promotes itself when it reads that. The same path makes a promotion over a live source lossless, which is why `promote` waits 2.8 s.
The cost is that the old region is stopped only through the archive. It looks into the new one's only when `rejoin` tells it where that is.

## The lag
All figures are from `scripts/measure_region.py`, with a `quick` build, six storage nodes in each region, 400 groups and loads of 10 s or less. They are single runs on a crowded 32-core machine, which could not
give the 60,000 a second that were offered. The S3 server was versitygw, beside the standby, and the source reached it through a delay of 70 ms.

| Rounds | Archive | Load average | Payments a second | Lag in s: median, most | The archive's own | Planned move of an idle source | Disaster |
|---|---|---|---|---|---|---|---|
| 1 s | A directory | 48 | 39,600 | 1.24, 1.76 | | 1.9 s | 2.9 s |
| 1 s | S3, 70 ms | 70 | 51,200 | 1.56, 2.01 | 1.14, 1.72 | 15.5 s | 3.3 s |
| 0.5 s | S3, 70 ms | 130 to 180 | 19,700 | 1.19, 1.63 | 0.95, 1.30 | 1.0 s | 3.3 s |
| 0.5 s | S3, 70 ms | 180 | 3,000 | 0.74, 1.25 | 0.56, 0.99 | 1.6 s | 3.3 s |

The rows differ in load, so they do not show what the shorter rounds gain by themselves. The target at 60,000, and the source's p99 beside a standby, are yet to be measured on a quiet machine.
The standby's leader took 0.36 cores at 51,200 a second. Of a disaster's promotion, 2.8 s is the wait for the source to stop. The rest reads only the catalog, but was timed on volumes of under 1 GB.

The floor of this design is the round, plus four or five requests of the source and three of the standby. Most of the lag is the archive's own: one node packs the groups in turn.
Rounds shorter than half a second would not fit those requests, and each halving doubles the parts that a read-only restore asks for each page.
So under 0.5 s needs the writer's feed.

## The writer's feed
| Option | Verdict |
|---|---|
| The standby's leader subscribes as a replica does | Not built. It needs trust between two clusters' certificates, and a way to find the writer. A far subscriber would also hold back storage's folding. |
| A replica of the source puts what it follows | Not built. It needs an election, and a replica may be sent no records. |
| **The leader puts its durable batches in the archive, ten times a second** | Built. It needs no new port, trust or key, and the commit path only pushes a reference. |

The feed is only a shortcut, so it may drop anything. The standby takes it within the epoch that a manifest has shown it, which spares the feed the terms that guard the rounds.
The cost is that a standby may now have commits which the archive lacks, and which its veto (R22) does not guard. If the source's whole site is put back and loses just those, the standby stops, where before it went on.
Being beyond the archive's end used to mean an older copy of the bucket. It now means that only beyond 5 s, which is as far as the feed may lead.

These are single runs as above, over S3 and 70 ms, at a load average of 110 to 120. The machine could not give the 60,000 a second that were offered.

| Payments a second | Lag in s: median, p99, most | The archive's own: median, most |
|---|---|---|
| 45,000 | 0.22, 0.42, 0.43 | |
| 24,800, with the writer starved of CPU | 0.26, 0.64, 0.67 | 1.16, 1.93 |

In the first run the thread that feeds took 0.27 of the writer's 18.8 CPU seconds. The same machine gave 56,600 a second without a standby, but the standby's nodes and the store shared its cores, so the source's p99 beside a standby is still to be measured.
The delay in these runs has no slow start, and the store answers faster than S3 does. Planted bug 118 follows another history's feed, and the first seed catches it.

## Catching up
Runs are sorted by page, and a batch needs all its pages. The first version kept the earliest 256 MB of a scan, and scanned again for the rest.
By arithmetic that never catches up after a large restore: 16 runs of 1 GB would be read 64 times. Now what outgrows 64 MB is sorted in a temporary file of up to 8 GB.
Only when that is full are layers read again. So a volume that writes to hundreds of groups at once, and whose standby has been away for days, may still catch up too slowly.
Merging neighbouring batches would save fsyncs, but a page would then have two changes in one record, which the filters and the cache do not expect. It was not built.

After 400 s away at 3,000 payments a second, the standby took 165 s to catch up from runs, at about 1,500 batches a second. The cost is by the batch: a lightly loaded source makes 600 small ones a second.
Only 64 could be in flight, on a machine where one took some 40 ms to be durable. The bound is now 512. That showed no gain: side by side, after 40 s away, the two took 11.2 and 10.8 s with their restarts.
So what limits catching up is not known, and on this machine may be the processor. The run with 64 also lagged by 3.8 s once, against 0.9 s.

## What the tests found
`crates/sim/tests/regions` has seventeen stories of two regions, with faults on both sides and in both stores.

| Found by | What |
|---|---|
| Seed 21 of the promotion over a live source | With a short retention, the new region's log since the promotion expired just as the old one rejoined, which then stood still with a clear message. The new region now holds that log for a day, and `rejoin` holds before it looks. |
| The measurement | An idle source lists its terms every 16 s, so a planned move took 15.5 s. A standby now announces itself, and a followed source looks every round. |
| Reading | A lost transaction's id could be drawn again, so `pg_xact_status` could have called a lost payment committed. Ids skip too. |
| Reading | A forced resumption skipped no sequence. It now goes through the steps of a promotion. |
| A tester who had not written it, on real processes | Two ways to two writers ([W9270](bugs/W9270-a-lapsed-claim-never-stops-the-source.md), [W9271](bugs/W9271-a-standby-of-a-standby-is-promoted.md)), and a gateway that read from a stopped region ([W9272](bugs/W9272-a-gateway-reads-from-a-stopped-region.md)). |

The same tester timed an ordinary failover, from the writer's SIGKILL to the next commit, three times each on a crowded machine. The median was 0.14 s with the bucket up, and 0.51 s with it paused or gone. Before this work it was 0.14, 0.51 and 0.48 s.

Planted bugs 82 (a hole in one group is passed over) and 83 (a region opens before it looks for a claim) are caught by the second seed and the first.

## What stands in the way
- The two regions' simulation has no referee of its own for quorums, and no old disks or cloned metadata. The single region's seeds do not run the new crate.
- A standby records no later wire version until it is promoted, since only a writer that has migrated does so. The next release has to settle that.
- A source that begins a new timeline needs a new standby, even if the standby's position is in both.
- Slots do not survive a move, since the new region has another cluster id. After a lossless one they could.
