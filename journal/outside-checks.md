# The checks of the promises, run by run

What the outside checker, the audit and the planted bugs showed up to release 0.1.0 (f064343c), on the line that added backups (75bfca7), and once the two were merged.
[The promises](../docs/guarantees.md) says what each check is.

## The simulator and the model check
The simulator's long run, at `0874d2b`, was 100,000 fresh seeds (500,000 to 599,999) with 216,657 failovers
in 480 simulated hours. None failed. [Earlier runs](simulator.md) had failures, each since traced.
That was before the rules for old disks changed, and before the seeds had such disks. Since then, at `30f4dac9` and `7fe626c`, 7,140 fresh seeds
and 368 large ones passed. Of 1,920 more that end with a rebuild, three were refused without `--disks-suffice` (V7 in the known issues).
[The last runs](simulator.md#the-runs-before-release-010) lost no commit. About one seed in ten thousand fails them, and four of those failures are open: W502, W504, W506 and W730.

The model check covers P1 to P3 and P5, in scopes of 22,483 to 381,895,461 states. It leaves out
marks, leases, folding and liveness.

## The checker, up to 0.1.0
[The checker](../checks/promises/README.md) ran once on each of these commits, with every node a process on one busy machine. All were builds of
the `quick` profile.

| Commit | Seed | Scenarios passed | Operations | Faults | Failed |
|---|---|---|---|---|---|
| `53a3edbe` | 20270102 | 69 of 71 | 2,544,691 | 1,481 | `old-metadata`, `etcd-rebuilt-moving` |
| `d7c16994` | 7 | 73 of 74 | 3,241,872 | 1,557 | `old-metadata` |
| `e008aea` | 20270103 | 97 of 99 | 2,123,371 | 1,618 | `cut-quorum`, `etcd-rebuilt-moving` |
| `30f4dac9` | 7 | 97 of 99 | 2,029,640 | 1,681 | `damage`, `old-metadata-three` |
| The same, without local marks | 7 | 11 of the 13 that were run | 105,470 | 163 | `old-metadata-three`, `old-disks-marked` |
| `1ac11e9d` | 20270301 | 98 of 99 | 2,123,980 | 1,692 | `old-metadata-three` |
| `e546d0e8` | 20270303 | The 42 that were run | 688,618 | 639 | |
| `f2ddaa51` | 20270304 | The 16 that were run | 259,739 | 219 | |
| `72e8d532` | 20270401 | 106 of 110 | 1,804,802 | 1,830 | `old-metadata-three`, `storm-without-zone`, and two for a slow `status` |
| `6315e07f` | 20270402 | 109 of 110 | 2,676,908 | 1,968 | `old-metadata-three` |
| `b6bed5dc` | 20270501 | 109 of 110 | 2,109,679 | 1,905 | `old-metadata-three` |
| The same, without local marks | 20270501 | The 5 that were run | 33,829 | 40 | |
| `fa07e496` | 20270502 | 109 of 110 | 2,389,774 | 1,988 | `old-metadata-three` |
| `173db90f` | 20270611 | 109 of 110 | 1,601,821 | 1,890 | `old-metadata-three` |
| The same, without local marks | 20270612 | The 5 that were run | 34,123 | 40 | |
| `1952ce6f` | 20270621 | 109 of 110 | 2,471,273 | 2,113 | `old-metadata-three` |
| `4146ae0e` | 20270701 | 109 of 110 | 2,384,034 | 1,928 | `old-metadata-three` |
| `8feba3c6`, without local marks | 20270702 | The 5 that were run | 44,330 | 40 | |

- **`old-metadata` lost over 2,000 acknowledged transfers** in each of the first two runs. That was V9 with two old disks, which has been
  [mended since](old-disks.md).
- In the third run, `cut-quorum` happened to send no commit in one of its windows, and now holds some back. `etcd-rebuilt-moving` met the new
  request for `vouch` with four disks, which its operator now answers.
- **In the fourth, `damage` lost the last sound copy of a layer in 44 groups,** as `status` said healthy while layers were known to be
  damaged, and the scenario then took two more disks (W212, W213). `old-metadata-three` stayed closed with every commit at hand (W211).
  W212 and W213 have been mended since, and `damage` then passed with that seed. W211 is open: its fix could lose commits, and was undone.
- Without local marks, **`old-metadata-three` lost 856 commits,** which was V9 with copied folders, and has been mended since (W470). `old-disks-marked` waited for `vouch`.
- At `1ac11e9d`, `old-metadata-three` waited for `vouch` (W211). Of eleven scenarios that were added then, `lock-queues` found
  [W345](bugs/W345-sharers-starved-a-writer.md), which has been mended.
- With seed 11 on a busy machine, `features-tight` failed as `vacuous`, with two large commits of the three that it asks for. Each takes 3 to 4 s there,
  and faults end most of them sooner. It found no wrong answer. The faults now go on until that work is done, within a bound, and that seed passes.
- The run at `72e8d532` had a load average of 100 to 330 on 32 cores. `storm-without-zone` waited for `vouch` (V6). `status` was late in two scenarios, which did not recur.
- `old-metadata-three` fails with local marks, as W211's fix was undone, and so does `make check-promises`. It waits, and loses nothing: at `4146ae0e`, all 2,310 of its acknowledged commits were there after `vouch`.
- The checker as it was first written, for 88c81b7, does not pass unchanged. At `b6bed5dc` it passed 69 of 71: its `cut-quorum` sent no commit in one window, and its `etcd-rebuilt-moving`
  waited for a `vouch` that its operator does not give (V6). At `173db90f`, with a load average of 150 to 290, it passed 65. Besides those two, two scenarios made too few
  large commits, and in two `status` once took 3.0 and 3.1 s. The load is the likely cause, which was not proved.
  At `8feba3c6`, with the machine to itself, it passed 70, and only `cut-quorum` failed, as before. `etcd-rebuilt-moving` passed in that run, though V6 is still open.
- Since the [wait for a silent database node](bugs/V2-old-metadata-opens-the-volume.md#the-ten-seconds), writes resume after 13.2 to 13.6 s in `zone-plus-one`, `zone-plus-one-moving` and
  `long-absence`, where they took 2.6 to 3.9 s, and after 10.2 s in `grow-degraded`, where they took 2.3 s. The times in the sections below are from before it.

The sections below are older. Their runs passed on code that had all the bugs in [`journal/bugs`](bugs), so they show less than they seem to.

## The checker, after the merge
At `302772ec`, a `quick` build, with seed 4711 and a load average of 100 to 380 on 32 cores. The five scenarios without local marks passed.
Of all 114, 108 passed, with 1,439,247 operations and 1,814 faults. None lost a commit or gave a wrong answer.

| Failed | Cause | Then |
|---|---|---|
| `long-absence` | A repair had left a node in every group, so losing it and a zone was [the tie](generation.md#the-tie). The documents did not list that wait, and `status` forecast seconds for it. | Both say so now. The scenario demands `declare-lost` in just that state, and `long-absence-wide` allows no operator. |
| `slow-disks`, `slow-disk-drained` | The merge had moved the library that they compile. | Mended, and both passed. |
| `damage` | A repair took over 60 s. Side by side at a load above 300, this build and f064343c both ran out of time at the third damage, with 754 and 772 of 800 segments done. Background threads have a low priority. | It passed at a load of 100 to 160. |
| `payments`, `nearly-full-delete` | One `status` in each took 3.6 and 3.3 s. Its timeouts are unchanged, and in those seconds the clients' own short sleeps lasted up to 0.6 and 1 s. So the load is the likely cause. | Both passed at a load of 100 to 160. |

The four scenarios of restores landed during the run, and passed with `6c31ddbf`'s code.

**A large `DELETE` takes more memory than it did.** The one of [N7](bugs/N7-U62-long-values-were-left-to-the-applier.md), on budgets of 16 and 64 MB, grew the writer by 216 MB at f064343c, by 358 MB at `6c31ddbf`, and by 301 MB
at `d6cdf948`, in one run each. A quarter of the rows took 229 MB there, so it levels off. Our guess, which is not tested, is that it logs whole leaves, and so fills
the applier's history (128 MB) and the replicas' feed (64 MB), which no budget covers.

## What the audit has seen
At commit `0874d2b`, release build, each run once. No run had a wrong answer, and in each the ledger held
exactly the payments that were acknowledged.

| Where | Epochs with commits | Transfers | Snapshots | Payments | Served a second | Longest without a commit |
|---|---|---|---|---|---|---|
| 11 machines, 140 s | 10 | 32,506 | 59,467 | 7,400,046 | 52,305 | 5.5 s |
| One machine alone, three runs of 62 s | 29 | 168,304 | 87,265 | 11,163,119 | 60,000 | 6.3 s |
| One busy machine, 240 s | 27 | 16,156 | 63,199 | 9,788,550 | 40,509 | 6.7 s |
| `audit run`, two seeds with all 23 kinds of fault | 46 | 165,476 | 123,616 | 1,084,185 | About 3,000 | 10.3 s |
| Two more | 43 | 117,072 | 82,522 | 392,530 | | |

The first three rows were offered 60,000 payments a second, with TLS, three etcd members, relays, 400
groups, 12 storage nodes and 15 replicas that passed the feed on. The seeds are 91002 and 90201 with
`--power-cuts`, and 91003 and 90202 with etcd.

- **The 11** were virtual machines: one for each zone's four storage nodes, two database nodes, two with
  seven replicas each, three for etcd, and the clients. Power was cut to a writer that had just been cut off;
  to all storage, etcd and both database nodes within 1.4 s; and to the writer's zone, as one more storage
  node was killed, after which all five disks were wiped. There were also an old disk, pauses, handovers
  and partitions, one of them one way. After the largest power cut the payers took 18.7 s to resume, where
  the audit's clients took 5.5 s; why was not looked into. The run ended before they had caught up.
- **On one machine** each node had a network namespace, and each disk was an ext4 image in memory, which a
  power cut shut down unflushed. These 22 faults also left one zone only, stopped etcd, hurt relays and the
  replicas that pass the feed on, and made a node with a 16 MB cache the writer.

In those three rows a second client and checker ran too. They were written from the documents, by someone
who had not read the code, and are not in this repository. They found no breach of these:

| Promise | How it was tried |
|---|---|
| Whole transfers, exactly once | A PL/pgSQL function over foreign keys, and unique, partial and secondary indexes |
| No reply shows what could be lost | 26 ways of asking after a commit in flight: rows, their absence, ranges, constraint errors. 648 such commits were lost, and none had been shown. With planted bug 16, all 26 ways failed. |
| Sequences neither repeat nor go back | 1,010,714 values, some in transactions that rolled back |
| Replicas show the writer's rows, within 1 s | Each read against the final history, the stalest by 0.9 s. At the end, tables and indexes row for row on all 16 nodes, with caches from 2 MB to 4 GB; Farepath's payments and entries by sums. |
| Constraints, `SERIALIZABLE`, DDL, large values and `min_lsn` hold through faults | Racing writers, and invariants read on every node |

On the busy machine that checker failed, as its comparison of `accounts` passed the [bound on `string_agg`](../docs/reference/limits.md)
on every node. The later runs compared that table in pieces. An earlier run showed a `last_resort` replica
taking over when etcd had been away, which `ebc13a5` mends.

Not seen in these runs: a 4 TB volume, a machine for each storage node, or clocks that drift. At `22fb9b8` the audit passed
on 15 machines, nine of them for storage, with 10,202,960 payments. There, with `fdatasync` made to do nothing,
the volume did not reopen, so those machines' power cuts do drop what is not synced.

## The outside check of 1 January 2027
At commit `ef42981`, release build, two runs, each made once. Three later changes to the product (`51b1e22`, `a3e18d3` and
`1ccfbdd`) have not been through this check. **No promise was broken.** Beside the audit and
`bench` ran a recorder and checker written from the documents, by someone who had not read the database's
code. They are not in this repository. On an earlier ledger that was damaged by hand, that checker reported the damage.

There were 17 virtual machines: in each zone a database node, an etcd member and three for storage, and two for
clients. The cluster had TLS, 400 groups, and page caches of 48 MB.

- **Run 1** had one storage node on each storage machine. The writer was killed, paused, cut off both ways and
  one way, and lost its power. Its zone was paused, cut off and killed. Then its zone and one more storage node lost
  power, and all four disks came back empty. Only two copies were reachable for 15 s, during which the
  writer was killed. Every server lost power within 2 s. There were also another empty disk, a power cut to all
  of etcd, a paused replica, and handovers.
- **Run 2** had three storage nodes on each, behind relays. One storage machine was paused and another lost power. The
  writer was killed, its zone was paused and cut off, and the storage machines were split from each other. The writer's zone
  lost power as one more node was killed, and those ten disks came back empty. Then every server lost power.

| | Run 1 | Run 2 |
|---|---|---|
| Seconds; epochs with commits | 420; 19 | 170; 7 |
| Past payments in the ledger | 8,000,000 | 4,000,000 |
| Payments acknowledged to `bench`, and found | 3,181,537 | 1,021,280 |
| The same with `--statements --commutative`, on a second ledger | 419,444 | 169,985 |
| The audit's transfers; snapshots | 107,363; 74,803 | 31,481; 31,243 |
| Pause in commits after losing the writer, alone or with its zone | At most 2.3 s | At most 2.3 s |
| The same with a zone and a node; with every server, restarted after 8 s and 7 s | 4.3 s; 10.1 s | 3.1 s; 8.8 s |

| Promise | Verdict | Evidence, from both runs |
|---|---|---|
| P1, P3, P6, and exactly once | Kept | The audit passed. Every acknowledged write was found, and none that had been refused. `check.sql` was clean on the writer and on replicas. |
| P2, P5 | Kept | With two copies reachable, no commit that probed the three database nodes was acknowledged, and no writer opened. |
| P4 | Kept | The audit passed. Each of 1,701 reads of a table under large updates was whole and within 1 s. |
| A duplicate key is refused, though rows are logged without their leaves (R14) | Kept | 8.6 million rows were logged so. All 156,069 entries that were posted again, old and new, were refused. 154,114 replies about an aged table matched a model of it, as did its final rows. |
| A large transaction is whole or absent | Kept | 394 updates and interleaved inserts of 50,000 to 200,000 rows were acknowledged, and faults cut 70 more. Small updates beside them were not lost. |
| Commutative columns (R15) | Kept | 10,669 overdrafts were refused. Every read of a balance equalled its committed increments. |
| Early results | Kept | Failovers took back ten, and none of those transactions had its end acknowledged. |
| `verify` | Kept | It found nothing in 60 and 33 million rows and index entries, on the writer and on replicas. It did report an index and a check that were then made false. |
| `status` answers within 2 s, and truthfully | Kept, with the first flaw below | The slowest of 1,231 answers took 0.84 s. On `writable`, and on the probed nodes' `up`, none disagreed with what clients saw for the whole of the 4 s around it. |

Two flaws were seen, and neither gave a wrong answer to a query.

- For up to about a second in most failovers, `status` shows groups with none to two copies although more are up,
  and may name healthy nodes as those that recovery waits for. This has been mended since.
- In run 1, `bench`'s look-ups stopped for good when a database node that was cut off lost its power. Other clients went on
  reading. Its look-up connections probably wait without a timeout, but that was not confirmed.

These runs were not a test of speed: the writer had four cores, and in run 1 the payers ended 183,654 payments behind
the 8,000 a second that they offered. They do not cover the later changes to leaves' summaries (`51b1e22`),
relays (`a3e18d3`) and switchover (`1ccfbdd`).

## Can the checks fail?
Each patch in `crates/sim/planted` breaks one rule, and a test checks that each still applies.
`crates/sim/planted/run` hunts them with the simulator, which at `0874d2b` caught all 16, each within 500
seeds. At `30f4dac`, under the new rules of recovery and of reads, it [caught all 26](simulator.md), each within 400.
At `aaac1cb` it caught 25: a writer that trusts its clock escaped over 1,300 random seeds, and only scripted scenarios caught it.
At `1a0b020e`, with a fault that is aimed at that one, it caught all 27, each within 1,201 seeds. The audit was then given the six that keep annulled slices or touch summaries and leaves in flight, and caught each in its first run.
`crates/audit/run-planted` gives each up to three runs of the audit, with
[the fault that is aimed at it](audit-traps.md). That caught 15 of the first 16: the second at `0874d2b`, and the
others at `1458824` or soon after. The one that keeps annulled slices has since been given a fault that catches it. The same faults pass without a bug. The later rows were each hunted when
their feature was added, as were [two in commutative increments](escrow.md).

| Planted bug | The simulator found | The audit found, among others |
|---|---|---|
| Acknowledge at 3 of 6 | `FourCopies` | `CommitWithoutQuorum`, `LostCommit` |
| Skip fsync | `AcknowledgedIsSynced` | `TooLittleProgress`: after a power cut the volume never reopens |
| Skip the epoch check | `CutKeepsCommits`, `OneLease` | `LostCommit`, `DoubledCommit` |
| Read tails before fencing | `CutKeepsCommits` | `LostCommit`, in the second run |
| Record the cut before copying | `CopiedBeforeRecorded` | `TooLittleProgress`: commits never resume |
| Let an empty disk vote | `SixCopies` | `LostCommit`, `ShownThenLost` |
| Count a newcomer early | `NewcomerCaughtUp` | `CommitWithoutQuorum` |
| Reply before durability | `Freshness`, `RepliesStayTrue`, `ReplicaFeed`, `Monotonic` | `LostCommit`, `ShownThenLost`, `CommitWithoutQuorum` |
| Apply half a batch on a replica | `WholeTransactions`, `Freshness`, `PageBytes` | `UnexpectedError`, `TooLittleProgress` |
| Skip the staleness check | `Freshness` | `StaleReplica` |
| Open within the old lease | `OneLease` | `StaleWriter` |
| Trust a restarted disk | `CutKeepsCommits` | `Crash`, `TooLittleProgress` |
| Take a lost slice for an idle group | `CopiedBeforeRecorded` | `PartialTransaction`, `ShownThenLost`, in the third run |
| Keep annulled slices | `Progress`, `ReplicaFeed` | `LongStall`, in two runs of three. No answer is wrong, and a peer's next flush ends the stall |
| Read without a lease | `Freshness` | `StaleWriter` |
| Trust what is in the pages (R2) | `Freshness`, `RepliesStayTrue`, `Monotonic` | `ShownThenLost`, `PartialTransaction` |
| Leave a blind key out of its leaf's summary (R14) | `SummariesHold`, `RepliesStayTrue` | `LostCommit`, `DoubledCommit` |
| Take no room for a blind write (R14) | `SummariesHold`, `PageBytes` | `UnexpectedError`, `Crash` |
| Read a leaf without its records in flight (R6) | `PageBytes` | `LedgerWrong`, `TooLittleProgress` |
| Trust a proof of absence made before later batches (R14) | `RepliesStayTrue` | `DoubledCommit`, `LostCommit` |
| Keep the summary of a cached leaf that changes (R14) | `SummariesHold` | `TooLittleProgress` |
| End a transaction without waiting for its early results (R2) | `Freshness`, `RepliesStayTrue` | `ShownThenLost`, in the second run |
| Show an own write without waiting for its source (R2) | `Freshness` | `ShownThenLost`, in the second run |

Bad bytes from clients, peers and disks are [fuzzed](fuzzing.md) by nine targets, each for over
ten minutes of CPU.

## The verdicts at 0.1.0
The numbers are those of [the saved list](../checks/PROMISES.md), which has each promise in full. The scenarios are those of
[the checker](../checks/promises/README.md). **Kept** means that no breach is known, and no more. **Broken** names the
[known issues](known-issues-0.1.0.md) that break it. The checker passes those too unless it is said, so only their own tests show them.
Where old copies lose commits (promise 1), what rests on those commits goes with them: a read lacks them (19), and a key or a sequence's value may be used again (9, 30).

| # | Promise | Verdict | Scenarios |
|---|---|---|---|
| 1 | A commit survives the writer, a zone and a node | Kept while nothing is put back or copied. Otherwise **broken**: V2, V3, V9, W150, W192, W579, O1 | `zone-plus-one*`, `vouch`, `damage-in-repair`, `old-disk*` |
| 2 | It is acknowledged only on 4 of 6 | Kept | `no-write-quorum`, `cut-quorum`, `frozen-disks`, `failing-disks`, `slow-disks`, `slow-links` |
| 3 | A power cut loses nothing | Kept | `power-cut*`, `features-power`, `requests-power` |
| 4 | A prefix of history, of whole transactions | Kept, short of `accept-tear` | Every scenario; `pipelined-overload`, `requests-*` |
| 5 | A deposed writer's writes never land | Kept, unless old metadata makes it the writer again. That is **broken**: V2, W192 | `writer-pause`, `cut-writer*` |
| 6 | With fewer than 3 of 6, recovery waits | Kept, but old disks that pass for sound count: **broken** by V9, W150 | `no-read-quorum`, `cut-quorum`, `old-metadata`, `old-disks-*` |
| 7 | A kill, pause, cut or restart costs no right answer | Kept | `random`, `crash-loop`, `cut-random`, `features-*`, `requests-*`, `drifting-clocks` |
| 8 | An old, empty or damaged disk has no vote | Kept for empty and damaged disks. **Broken** for old ones: V3, V9, W150 | `old-disk*`, `empty-disk`, `damage*` |
| 9 | A retry with its key is made once | Kept | `payments`, `features-*` |
| 10 | An error means that nothing was committed | Kept | Every scenario; `pipelined-overload`, `log-in-flight`, `nearly-full-kills` |
| 11 | No reply shows what could be lost | Kept, unless the metadata is put back just after a change of seats and a failover. That is **broken**: W723 | Every scenario; `features-*`, `lost-ddl` |
| 12 | No setting weakens the six | Kept | `doors` |
| 13 | Log in flight is bounded | Kept | `log-in-flight` |
| 14 | Failed and full disks | Nothing is lost. **Broken** in that a `DELETE` may be refused, and a full disk stay full: W131, W133, W580 | `failing-disks`, `full-disks*`, `nearly-full-*` |
| 15 | Database nodes keep nothing on disk | Kept | Every scenario |
| 16, 17, 20 | Replicas show whole commits, in one order, and never go back | Kept | Every scenario; `fifteen-replicas` |
| 18 | A replica is within 1 s, or refuses | Kept. A node that must read the whole of a large catalog, as when it starts, refuses logins until it has: W64 | `steady`, `stale-*`, `cut-replica`, `cut-feed`, `slow-links`, `drifting-clocks` |
| 19 | A writer's read has every commit | Kept | Every scenario; `stale-ways` |
| 21 | `min_lsn` carries a position | Kept | `hand-off`, `features-*` |
| 22 | An old snapshot gets its own pages, or `72000` | Kept | `long-absence`, `ddl-failover`, `features-*` |
| 23 | Snapshots hold back a bounded log | Kept | `old-snapshots` |
| 24 | PostgreSQL's answer, or `0A000` | **Broken**: Q13, U12, W104, W328, W412, W414, W419, W465, W592, W593, W616, W617, W619, W640, W656, W658, W673, W674, W705, W706, W741, W742 | None: [sql.md](../docs/develop/sql-support.md) and the [generated schedules](../crates/schedules/README.md) compare the two |
| 25 | `READ COMMITTED` and `REPEATABLE READ` | **Broken**: W328, W412, W419 | `features-*`, `routines-migrating`; the generated schedules |
| 26 | `SERIALIZABLE` | Kept | `features-*`; the generated schedules |
| 27 | Unique keys hold, and indexes equal their tables | Kept | `features-*`, `large-values`, `ddl-switchovers` |
| 28, 29 | Commutative columns; early results | Kept | `features-*`, `payments` |
| 30 | A sequence never repeats or goes back | Kept | `features-*`, `ddl-failover` |
| 31 | A large transaction is whole, and stops no other | It is whole. **Broken** in that it can hold others up: W162 | `features-*`, `big-*`, `large-values` |
| 32 | DDL, `TRUNCATE` and `COPY` are transactional | Kept | `ddl-failover`, `ddl-switchovers`, `crash-loop`, `lost-ddl`, `routines-migrating` |
| 33 | Constraints hold, deadlocks are found, and queues are fair | Kept. Fairness is checked only as that nobody starves | `racing-constraints`, `lock-queues` |
| 34 | Dropped tables give their disk back | **Broken** on a disk that is quite full: W133 | `nearly-full-*` |
| 35 | Seniority changes no answer, and delays by about 5 s at most | Kept. The delay is not timed from outside | `features-*` |
| 36 | One statement cannot harm the others | **Broken**: U16, W180 | `hostile-statements` |
| 37 | A panic or bad bytes end no process | Kept | Every scenario; `damage*`, `floods` |
| 38 | Sessions that a failover spoils are ended | Kept | `lost-ddl` |
| 39 | A replica takes over by itself | **Broken**: W142, W262, W502, W506, W577, W730 | `writer-*`, `cut-writer*`, `cut-partial`, `cut-degraded`, `cut-gray`, `cut-maze*` |
| 40 | Commits go on without a zone, or any two copies | Kept | `cut-zone`, `cut-storage*`, `frozen-disks`, `storm-without-zone`, `slow-*` |
| 41 | Commits resume after a zone and a node, and six copies return | **Broken**: V6, W142, W220, W245, W262, W502, W506, W577, W730 | `zone-plus-one*`, `damage*`, `new-addresses` |
| 42 | Commits resume with the quorum, and after a restart | **Broken**: V6, V15, W211, W261. **`old-metadata-three` fails** | `no-write-quorum`, `cut-quorum`, `restart-*`, `power-cut-dead-disk`, `long-absence` |
| 43 | Commits go on without the metadata store | **Broken**: K2, W725 | `etcd-members`, `cut-metadata`, `storm-without-etcd`, `grow-without-metadata`, `bad-handover` |
| 44 | A writer without the store hands over | Kept with four copies. With three it may not: **broken** by W262 | `cut-metadata` |
| 45 | A cut-off writer keeps nobody waiting | Kept | `cut-writer*` |
| 46 | A cut-off replica deposes nobody | Kept | `cut-replica` |
| 47 | The writer routes around a relay | Kept | `*-relays` |
| 48 | Links return after a long partition | Kept | `cut-flapping`, `cut-random` |
| 49 | No size of journal stops commits | Kept | `small-journals` |
| 50 | A slow disk starves nobody, and is drained | Kept | `slow-disks`, `slow-disk-drained` |
| 51 | The volume gains groups as it runs | Kept | `grow-*`, `*-growing` |
| 52 | `up`, `start` and `down` | Kept | Every scenario that is not networked |
| 53 | `status` is prompt and truthful | Kept for `writable` and `health`. Its forecast is not: U63. It can forget damage: W285 | Every networked scenario; `etcd-read-only` |
| 54 | `/writer`, `/replica` and the alerts | Kept. Only `scripts/rehearse.sh` and `deploy/tests` try the alerts | `load-balancer` |
| 55 | Nodes are added, drained and restarted under load | **Broken**: K2 | `reshape`, `rolling-restart`, `features-handovers`, `ddl-switchovers`, `bad-handover` |
| 56 | Lost metadata is put back, or rebuilt | **Broken**: K2, V6, V7 | `emptied-metadata`, `etcd-emptied*`, `etcd-rebuilt*`, `old-disks-rebuilt` |
| 57 | Old metadata is refused | **Broken**: V2, W192, W723 | `etcd-restored` |
| 58 | Lost commits raise an alarm, and nothing else does | **Broken**: a loss may raise none (V2, V9, W220), and old metadata may raise a false one (W504) | Every networked scenario, for false alarms only |
| 59 | `verify` finds what is false, and nothing else | Kept | `false-tables`, `features-*`, `ddl-switchovers` |
| 60 | A bad block is mended, and every block is read | Kept | `damage*` |
| 61 | Another format's version is refused | Kept | `other-versions` |
| 62 | The set-up of `operations.md` works | Kept, without systemd | Every networked scenario |
| 63 | Only a password gets in | Kept. On a volume of an earlier build, strangers can tell which roles exist | `doors` |
| 64, 68 | Only the certificate and the token get in; open secrets are refused | Kept | `strangers` |
| 65 | Strangers shut nobody out | Kept | `floods` |
| 66 | No role acts with rights that it was not given | Kept | None: [security.md](../docs/operate/security.md) names the tests |
| 67 | Roles and grants bind on replicas | Kept | `doors`, `stale-ways` |

## The outside check on 29 machines
At commit `ad1dc789`, `quick` build, one run of 520 s. **None of the six promises was broken, and no query had a wrong
answer. `status` gave a false report,** described below. Beside the audit and `bench` ran a recorder and checker written from
the documents, by someone who wrote none of the database. They are not in this repository. On an earlier ledger that was
damaged by hand in seven ways, that checker reported each.

There were 29 virtual machines, with TLS. Two clusters shared three etcd members and met the same faults. In each zone, each
cluster had three machines for storage, and one with a database node and a `last_resort` replica. Each had a machine for its
clients. Transactions spilled at 2 MB.

- **The writer** was killed, also three times during a large commit. It was paused, cut off both ways and one way, and lost
  its power. Its zone was paused, and cut off. There were handovers too.
- **Storage machines** were paused, and lost power. One disk was put back as it had been 88 s before, as the writer was
  killed. Another was emptied, and a machine in another zone had its nodes killed a few seconds later.
- **The writer's zone lost power** as one more storage node was killed, and all their disks came back empty.
- **Only two copies were reachable** for 17 s, during which the writer was killed.
- **Every server lost power** at once, and was started 7 s later. Then all of etcd was killed for 8 s, and two replicas were paused.

| | Cluster 1 | Cluster 2 |
|---|---|---|
| Storage nodes; groups; page cache | 18, behind relays; 400; 48 MB | 9; 16; 24 MB |
| Past payments in the ledger | 6,000,000 | 5,000,000, with `--uuid-keys` |
| Payments acknowledged to `bench`, and found | 4,162,972 | 2,079,714 |
| The same for the second client, with random ids | 51,417 | 50,380 |
| Look-ups answered | 1,207,576 | 1,209,641 |
| The audit's transfers; snapshots; epochs with commits | 174,831; 141,386; 19 | 243,266; 151,929; 19 |
| Rows logged without their leaves; probes for keys | 8.2 million; 0.17 million | 8.9 million; 2.6 million |
| Segments copied; those copied by pages | 2,055; none | 207; 82 |
| Longest pause in commits after losing the writer, alone or with its zone | 2.1 s | 2.1 s |
| The same with a zone and a node; with every server; with two copies left | 5.1 s; 9.4 s; 18.9 s | 5.6 s; 9.3 s; 18.8 s |

| Promise | Verdict | Evidence, from both clusters |
|---|---|---|
| P1, P3, P6, and exactly once | Kept | The audit passed. Every acknowledged write was found, and none that had been refused. `check.sql` was clean on the writer and on a replica, and counted exactly the past and the acknowledged payments. Each cluster condemned one disk, and every group returned to six copies. |
| P2, P5 | Kept | With two copies reachable, none of 2,869 writes tried on the writer and the replicas was acknowledged, and recovery waited. |
| P4 | Kept | The audit passed. Each of 2,088 reads of a table under large updates was whole and within 1 s. At the end, all six database nodes gave the same answers about the second client's rows. |
| A duplicate key is refused, though summaries, filters and probes stand in for its leaf (R14) | Kept | All 261,261 payments, entries and UUIDs that were posted again, old and new, were refused. Clients that raced to insert random keys had 142,621 acknowledged and 29,400 refused as duplicates, and the final rows agreed with every reply. |
| A transaction that spills is whole or absent | Kept | 250 were acknowledged and found whole. Each updated 40,000 rows, replaced as many, and rolled back to a savepoint. Faults cut 72 more, 14 of them at `COMMIT`, and those left nothing. None of 51,672 small updates of the same tables was lost. |
| Temporary objects are one session's, and end with it | Kept | In 449 sessions that used the same names, each saw only its own, and none was answered in a later epoch. Afterwards the table that they had depended on could be dropped. |
| A contended row shows nothing that could be lost, but for early results (R2) | Kept | 45,565 increments under `FOR UPDATE` were acknowledged, with no value skipped or repeated. Failovers took back three early results, and none of those transactions committed. |
| `verify` | Kept | It found nothing in 43 and 45 million rows and index entries, on a new replica with a large cache. |
| `status` answers within 2 s | Kept | The slowest of 1,268 answers took 1.12 s. |
| `status` tells the truth | **Broken while etcd was down** | Given only `--etcd`, it reported `writable: false` and "The cluster is stopped", and advised `ledgerline up`. Commits were going on. It now says that it could ask no node. That mend came after this check, and has a test of its own. |

The run was not a test of speed: the writers had six cores, and were offered 8,000 and 4,000 payments a second, which they
served. It did not cover clocks that drift, full or slow disks, lost packets, or damaged files. No large commit was cut
after it had become durable and before its reply. Nothing counts the batches that close early, so the contended row is only
likely to have caused some. Whether a source died in the middle of a copy was not established.

## The outside check, repeated with backups
At commit `c51d073f`, release build, one run of 310 s. **No promise about data was broken, and every restore was right.** A new
recorder and checker, again written from the documents by someone who wrote none of the database, ran beside the audit and `bench`.
On one machine it caught the planted bug "look no further than an update of other columns", in both of two tries.

Two clusters shared 18 virtual machines, with TLS. Each had 12 storage nodes, three database nodes beside the etcd members, and an
encrypted archive in Versity's S3 gateway. One had 400 groups, 12 million past payments (about 1 GB) and a 96 MB cache, and served
20,000 payments a second. The other had 24 groups, relays, 4 million with `--uuid-keys` and 32 MB, and served 3,000.

The writer lost power, was paused, and was cut off both ways and each way alone. The object store was paused for 28 s, during which
the writer lost power and a disk came back 96 s old. All of etcd was down for 12 s. Only two copies were reachable for 14 s, and the
writer was killed meanwhile. A zone was paused. Every server lost power for 6 s. The writer's zone and one more node lost power, and
came back empty. Commits paused for 1.6 to 3.4 s after the loss of a writer, 5.6 s with a zone and a node, and 8.5 s with every server.

| Promise | Evidence, from both clusters |
|---|---|
| P1, P3, P6, and exactly once | The audit passed, with 122,110 transfers in 38 epochs. All 7,209,728 acknowledged payments were found, and none that had been refused. All 31,460 payments and UUIDs that were posted again and answered were refused. `check.sql` was clean, and `verify` found nothing in 104 million rows and index entries. The old disk was condemned, and every group returned to six copies. |
| P2, P5 | Nothing was acknowledged while two copies were reachable, and recovery waited. |
| P4 | The audit passed, with 78,110 snapshots. The stalest of the second client's reads was 0.89 s behind. |
| R2, by column | One column was read 54,254 times, in 14 ways, while it and its neighbours were being updated. Faults took 174 updates of it with them, and none had been shown. |
| A notification is sent once its commit is durable | None of 30,771 announced a lost commit, and no session's had a gap. |
| A restore has what clients had been told, and nothing sent later (R18, R19) | So did all 22 read-only restores, by time and by LSN, many to moments within a fault. So did a whole restore to the end, whose sums equalled the live ledger's, and one with `--config` onto the 15 servers, of which one lost power as it fetched. `check.sql` was clean on both. |
| The archive delays no commit (R21) | Commits went on while the store was paused, and it caught up without a gap. `backups --verify` passed. |
| `status` answers within 2 s, and tells the truth | The slowest of 1,395 answers took 1.26 s. Given `--config`, it was right about the writer in each fault, with etcd down too. **Given only `--etcd` while that does not answer, it still has `writable: false` and "no writer",** though it says that it could ask no node and that commits may be going on. |

A rehearsal at `6281bde` found that the archive's lag began again from zero with each new writer, so that `status` said `healthy` for some
seconds although the store had refused every request. In this run it said that the archive may be behind; `lag_ms` itself still begins
again. While the store was paused, the cause that it gave was that no copy of a group was ready.

Not covered: the expiry of old backups (R20), gaps in the archive, an object store that loses power or objects, Amazon's own S3,
clocks that drift, full or slow disks, lost packets, large transactions, and exported snapshots.

## The audit with every fault
`ledgerline-testbed audit --seed 7 --rate 500` strikes all 36 faults, the eight neighbours among them at a fifth of their size.
It passed on 1 January 2027, in 502 s, with a `quick` build on one machine at a load of about 95 on 32 cores. All 247,851
payments and 174,279 transfers were found, over 31 epochs. The longest time without a commit beside a quorum was 2.2 s,
and the longest call beside a neighbour took 508 ms. A later build, with the pacing of large commits, passed too, in 401 s.

Two runs before it did not end. In the first, the neighbour that hoards memory spilled a sort until the disk was full. Temporary
files now leave a reserve, and that sort is bounded. The second had a budget of 256 MB, which rightly refused the neighbour that plans.

## Every feature together
On 8 January 2027 the checker lost its allowance of a second for replicas, and gained `one-address` and `together-*`. At 5b65294a, the 19 older scenarios that bear most
on freshness passed without it: seed 602713039, with 873,539 operations and 381 faults. No run lost a commit, and no stream repeated, split or reordered one. These were found:

| Seed | What happened | Then |
|---|---|---|
| 695720010 | **A replica that had just been cut off took a password whose change had been acknowledged.** Statements waited for the writer's word, and logins did not. `stale-ways` had always waited a second before it asked. | A login now waits too, before and after the exchange. |
| 215899547 | HAProxy left a reader on a paused node. | [Its file closes those connections](one-address.md). |
| 965425820 | The writer was killed while PostgreSQL 15 dropped a first copy's slot. The drop held, and PostgreSQL asked for that slot until the run ended, two minutes later. | The manual has the remedy, which the checker applies after just that error. |
