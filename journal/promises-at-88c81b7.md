# The first list of promises, and which held at 88c81b7

Every promise to a client or an operator in the brief, `README.md`, `CHANGELOG.md`, `docs/*.md` and `crates/*/README.md`,
taken from those documents alone. Figures of speed are left out. "Check" names a scenario of [`promises/`](../checks/promises/README.md) and,
in italics, the rule that would fail. Repeat everything with `make check-promises`.

"Checker" is what those scenarios gave, with a dash where none applies. "Verdict" also counts the bugs that were known then, by their
IDs. Each of those is now either in [`journal/bugs`](bugs) or a [known issue](known-issues-0.1.0.md). Where the checker passes a
broken promise, only that bug's own test shows it.
**Kept** means that nobody saw a breach, and no more.

These scenarios were added after that commit, so the columns below do not count them:

| Promises | Scenarios |
|---|---|
| 1, 4, 6, 8, 56, 58 | `old-disks-*`, `old-disk-swapped` |
| 2, 40, 50 | `slow-disks`, `slow-disk-drained`, `slow-links` |
| 7, 16 to 20, L8 | `drifting-clocks`, `fifteen-replicas` |
| 3, 4, 10, 27, 32, 55 | `requests-*`, `ddl-switchovers` |
| 13 | `log-in-flight` |
| 14, 34 | `nearly-full-*` |
| 23 | `old-snapshots` |
| 33 | `racing-constraints`, `lock-queues` |
| 36 | `hostile-statements`, to within seconds |
| 42 | `restart-without-zone` |
| 49 | `small-journals` |
| 54 | `load-balancer`, but not the alerts |
| 59 | `false-tables` |
| 60 | `damage-in-repair`, `damage-under-readers` |
| 61 | `other-versions`, for the wire and the disks only |
| 64, 68 | `strangers` |
| 65 | `floods` |

## Commits and recovery
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 1 | An acknowledged commit survives the loss of the writer, a whole zone and one more storage node. | Brief P1 | `zone-plus-one`, `zone-plus-one-moving`, `vouch`: *lost* | passes | **BROKEN**: V2, V3, V4, V13, N3, each with an old or rebuilt copy of a disk or the metadata; E1, E2, E3, X1, with no fault; O1, O2, O4, O5, O13, by an operator's slip |
| 2 | A commit is acknowledged only when it and all before it are on 4 of 6 copies. Otherwise it waits or is refused. | Brief P2 | `no-write-quorum`, `cut-quorum`, `frozen-disks`, `failing-disks`: *ack-without-quorum* | passes | kept |
| 3 | A copy acknowledges only what it has synced, so a power cut to every machine loses nothing. | design R1; storage | `power-cut`, `features-power`: *lost* | passes | kept |
| 4 | After a failover the data is a prefix of history, and each transaction is wholly present or absent. | Brief P3 | Every scenario: *not-prefix*, *torn*, *fork* | passes | **BROKEN**: V1, V10, T7 |
| 5 | A deposed writer's writes never land, and are never acknowledged. | Brief P3 | `writer-pause`, `cut-writer`: *deposed-write*, *ack-without-quorum* | passes | kept |
| 6 | With fewer than 3 of 6 copies, recovery waits. There is no override. | Brief P5 | `old-metadata`, `no-read-quorum`, `cut-quorum`: *opened-without-quorum* | **fails** | **BROKEN**: V1, V9, where two of the four that reply are old |
| 7 | Killing, pausing, cutting off or restarting any node never costs a right answer. Recovery may die at any step. | Brief P6; design R7; runbook | `random`, `crash-loop`, `cut-random`, `features-*`: every rule | passes | **BROKEN**: V6, V12, V15, N4, D10 |
| 8 | An old, empty or damaged disk does not vote, acknowledge or serve reads until it has been rebuilt. | Brief P6; design R9 | `old-metadata`, `old-disk`, `old-disk-unmarked`, `empty-disk`, `damage` | **fails** | **BROKEN**: V3, V4, D2, D3, D12; V1, V8, V9 |
| 9 | A write that is retried with its key is made exactly once. | Brief; promises | `payments`; `features-*`: *duplicate-key*; every scenario: *phantom* | passes | kept |
| 10 | An error means that nothing was committed. Only `08007` or a lost connection is unknown. A cancel or a timeout never reports an ordered commit as failed. | design R2; server | Every scenario, and short timeouts in `features-*`: *failed-landed* | passes | **BROKEN**: T1, X4 |
| 11 | No reply shows what could still be lost: no row, "0 rows" or duplicate-key error, in an open transaction either. | design R2; server | Every scenario: *dirty-read*; `features-*`, `lost-ddl`: *shown-then-lost*, *duplicate-key* | passes | **BROKEN**: T10 |
| 12 | No setting weakens the six promises. `synchronous_commit = off` is refused. | Brief; sql | `doors`: *setting* | passes | kept |
| 13 | Log in flight is bounded. At the bound a commit is refused, retryably, before it is ordered. | design R3 | Hold a quorum away under heavy writes | – | not checked |
| 14 | A failed fsync ends the node. A full disk acknowledges nothing, and recovers by itself. With storage nearly full, growth fails with `53100`, and `DELETE`, `TRUNCATE` and `DROP` go on. | design R1; runbook | `failing-disks`, `full-disks`, `full-disks-restart`, for acknowledgments and recovery only | passes | **BROKEN**: N1, N2, D6, D7, D9, D13 |
| 15 | The writer ships only its log, and database nodes keep nothing on disk that the volume needs. | Brief; design | Database nodes have no data folder in any scenario | passes | kept |

## Reads
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 16 | Replicas show only whole, committed transactions, and take no write. | Brief P4 | Every scenario: *torn-read*, *dirty-read* | passes | kept |
| 17 | A connection never moves backwards, across a failover too. | Brief P4; design | Every scenario: *backwards* | passes | kept |
| 18 | A replica is within 1 s of the writer when healthy, and refuses, retryably, beyond that. So does one that is cut off together with a deposed writer. | Brief P4; design R10 | `steady`, `stale-replica`, `stale-ways`, `cut-replica`, `cut-feed`, `cut-writer`: *stale-read*, *unhealthy* | passes | kept |
| 19 | A writer's read has every acknowledged commit, across a failover too. | design R11 | Every scenario: *stale-writer*; `stale-ways` | passes | kept |
| 20 | All nodes show commits in one order. | design R12 | Every scenario: *read-not-prefix* | passes | kept |
| 21 | `SET ledgerline.min_lsn` carries a position to another node, which waits or refuses. | design | `hand-off`, `features-*`: *hand-off* | passes | kept |
| 22 | An old snapshot gets its own pages or `72000`, never a newer page, also once its table's pages have been freed and used again. | design R6; runbook | `long-absence`, `ddl-failover`: *bulk-torn*; `features-*`: *recycled-page* | passes | kept |
| 23 | An idle `READ COMMITTED` transaction holds back no log, and no snapshot holds back more than `snapshot_log_mb`. | promises | Watch `stored_bytes` under an open transaction | – | **BROKEN**: N11, D13 |

## Transactions and SQL
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 24 | The same answer as PostgreSQL 15, or `0A000`: types, functions, queries, DDL, routines, triggers, cursors, `COPY`, catalogs, the wire protocol, drivers and `pg_dump`. No clause is ignored. The known differences are those in `sql.md`. | sql; design | Send the same SQL to both | – | **BROKEN**: Q1 to Q25, T1, T2, T5, T6, X4, X6, X11, X12, H2, E1, E2; M1 to M4, M6 to M12 |
| 25 | `READ COMMITTED` and `REPEATABLE READ` mean what they do in PostgreSQL. | design | Every scenario, for lost updates and stable snapshots only | passes | **BROKEN**: T8, T9, T11, T12, T13, T15, E5 |
| 26 | `SERIALIZABLE` is serializable, over ranges and indexes too. | design; sql | `features-*`: *not-serializable* | passes | **BROKEN**: T4 |
| 27 | A duplicate key is refused and a new one accepted, though rows are logged without their leaves. Each index equals its table. | design R14; sql crate | `features-*`: *duplicate-key*, *wrong-reply*, *wrong-rows*, *verify* | passes | kept |
| 28 | A commutative column keeps its checks in every order of commits, rollbacks and savepoints, and equals its committed increments. | design R15; sql | `features-*`: *purse* | passes | **BROKEN**: T3, T14 |
| 29 | A transaction that was shown early results commits, or has its end acknowledged, only if they are durable. Other sessions see no difference. | sql; design R2 | `features-*`: *shown-then-lost*, *lost-update* | passes | kept |
| 30 | A sequence never repeats or goes back, across failovers. | promises | `features-*`, `ddl-failover`: *sequence* | passes | **BROKEN**: Q24 |
| 31 | A large transaction is whole or absent, loses no small update beside it, and does not stop other commits. | engine; changelog | `features-*`: *large-torn*; `big-update`, `big-insert` | passes | **BROKEN**: E2, E4, E6, E7, N7, H3 to H6 |
| 32 | DDL, index builds, `TRUNCATE` and `COPY` are transactional, through failovers and on replicas. Savepoints undo them. | sql; design | `ddl-failover`, `crash-loop`: *bulk-torn*; `lost-ddl` | passes | **BROKEN**: T5, T16, N9; M1, M2, M3 |
| 33 | Foreign keys, checks and unique keys hold under concurrency. Deadlocks are detected. Lock queues are fair. | sql; design | Racing sessions, then `verify` | – | **BROKEN**: T2 |
| 34 | Pages are not lost. Dropped and truncated tables give their disk back. | engine; runbook | Watch `stored_bytes` | – | **BROKEN**: D7, D8 |
| 35 | A retry on the same connection has seniority, which changes no answer and delays others by at most about 5 s. | sql | `features-*` retries so; the delay is not timed | – | **BROKEN**: T17 |
| 36 | One statement cannot hold up or harm the others. Cancels and timeouts act within milliseconds. Excess gets `53200`, `54000` or `54001`, and a small transaction never fails for memory. A statement whose client has gone ends within about 2 s. | sql; server; memory | Hostile statements beside a load | – | **BROKEN**: X1, X5, X7, X8, X9, X15 |
| 37 | A panic in SQL fails only its transaction, with `XX000`. Bad bytes from a client, a peer or a disk end no process. | sql; log; promises | Every scenario: *panic*, *crash*, *bad-error*; `damage` | passes | **BROKEN**: E1, E3, D1, D11, V8 |
| 38 | After a failover, a session with temporary objects or advisory locks is ended, as is one that began on the writer and gets `25006`. `in_hot_standby` is true to the role. | sql; server | `lost-ddl`, for a session that has both | passes | **BROKEN**: H1 |

## Liveness
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 39 | A replica takes over by itself when the writer is killed, paused or cut off. | README; design | `writer-kill`, `writer-pause`, `cut-writer`, `cut-partial`, `cut-degraded`, `cut-gray`, `cut-maze*`: *stopped* | **fails** | **BROKEN**: V5; O3 |
| 40 | Commits go on without a zone, or with any two copies slow, silent or cut off. A page read does not wait for a silent node. A stopped replica holds nothing up. | Brief; promises | `cut-zone`, `cut-storage`, `cut-replica`, `frozen-disks`, `storm-without-zone`: *stalled* | passes | kept |
| 41 | After the loss of a zone and a node, commits resume once repair has made a fourth copy. Every group returns to six copies, with never more than two in a zone. | design R8; promises | `zone-plus-one`, `damage`, `new-addresses`; the end of each networked scenario | passes | kept |
| 42 | Commits resume by themselves when a quorum returns, and after a restart of everything. | runbook | `no-write-quorum`, `cut-quorum`, `restart-all`, `long-absence` | passes | **BROKEN**: V6, V11, V15, D4, D9 |
| 43 | Commits and reads go on without the metadata store, and the volume can grow by half a stripe. One etcd member is never missed. | design; runbook; meta | `etcd-members`, `cut-metadata`, `storm-without-etcd`, `grow-without-metadata`, `bad-handover` | **fails** | **BROKEN**: K2 |
| 44 | A writer that alone cannot reach the metadata store hands over in about ten seconds. | design; runbook | `cut-metadata` | passes | kept |
| 45 | A writer that is cut off does not keep its clients waiting: a commit ends with `08007`. | promises; volume | `cut-writer`, `cut-writer-zone`: *kept-waiting* | passes | **BROKEN**: O14 |
| 46 | A cut-off replica cannot depose a healthy writer. One that cannot reach storage refuses logins. | promises; runbook | `cut-replica`: *deposed-healthy* | passes | kept |
| 47 | The writer routes around a slow or dead relay. | design | `cut-storage-relays`, `cut-maze-relays`, `features-relays` | passes | kept |
| 48 | Links come back promptly after a long partition. | host | `cut-flapping`, `cut-random`: *stopped* | passes | kept |
| 49 | No size of journal leaves commits waiting for ever. | promises | `features-*`, at 32 MB only | passes | **BROKEN**: D4, V12 |
| 50 | A slow disk or a repair storm does not starve commits. A disk that stays slow is drained. | Brief; promises | Delay one node's fsync | – | not checked |
| 51 | A volume that outgrows its groups gains more while it runs. | promises | `grow-without-metadata`, `grow-degraded`, `features-growing` | passes | kept |

## Operations
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 52 | `up --detach` returns once a commit would succeed. `start` runs on whatever a folder holds. `down` stops every process, paused ones too, and no stranger. | cli | Every scenario that is not networked | passes | **BROKEN**: O8, O10, O11 |
| 53 | `status` answers within 2 s with nodes dead or paused, and is truthful about `writable` and `health`. | cli; ledgerline | Every networked scenario: *slow-status*, *status-lies*; `etcd-read-only` | **fails** | **BROKEN**: K3, V14, D5, N10; O6, O12, O13, O15 |
| 54 | `/writer` and `/replica` answer 200 only on a node that can serve. Each alert fires when the runbook says. | operations; runbook | `scripts/rehearse.sh` | – | **BROKEN**: K3, V14; O15 |
| 55 | Nodes are added, drained, removed and restarted one at a time under load. A writer hands over on `switchover` or SIGTERM. Tools cannot break a promise. | operations; ledgerline | `reshape`, `rolling-restart`, `features-handovers`, `bad-handover` | **fails** | **BROKEN**: K2; O7, O9 |
| 56 | A running writer puts an emptied metadata store back. With no writer it can be rebuilt from any fleet that P1 covers. | design; runbook | `emptied-metadata`, `etcd-emptied*`, `etcd-rebuilt*` | **fails** | **BROKEN**: K1, V7, V13, N3, N4, N5; C1, O4 |
| 57 | Metadata from before a failover or a change of membership is refused, and stops no commit. So is a metadata file that was cut short. | design R13 | `etcd-restored` | passes | **BROKEN**: V2 |
| 58 | A node that returns with commits that a restore has lost keeps them and raises an alarm. No other run raises it. | design R13; runbook | `old-metadata`; every scenario: *false-alarm* | **fails** | **BROKEN**: V1, V9, V10; O3 |
| 59 | `verify` finds every index that differs from its table and every false constraint, online, and nothing else. | operations | `features-*`: *verify*, for false reports only | passes | **BROKEN**: M5 |
| 60 | A bad block is mended from parity or a peer, and costs no vote. Every block is read about daily. | design R9; storage | `damage`; the scrubber is not checked | passes | **BROKEN**: D2, D3 |
| 61 | A peer or data of another format version is refused, and nothing is changed. | formats | Needs two builds | – | not checked |
| 62 | The set-up in `operations.md` works as written: nodes start in any order, on TLS and three etcd members. | operations | Every networked scenario is set up so, without systemd | passes | kept |

## Security
| # | Promise | Source | Check | Checker | Verdict |
|---|---|---|---|---|---|
| 63 | Only a role's password gets in on the SQL port, by SCRAM. TLS is required beyond loopback. | operations | `doors` | passes | **BROKEN**: X10, X13 |
| 64 | Only the cluster's certificate gets in on a node's port. The console needs its token, and shows no password. | operations | Connect with no certificate, and with another's | – | kept, by hand |
| 65 | Strangers who hold connections open shut nobody out. Bad bytes end only their connection. | operations; server | Flood each port | – | **BROKEN**: X14 |
| 66 | No role can act with rights that it was not given. Code runs with the rights in `security.md`'s table. PostgreSQL's advisories do not apply. | security | Attack scripts | – | **BROKEN**: X2, X3 |
| 67 | Roles, passwords and grants bind on replicas too, and are always the newest. | promises; sql | `doors` | passes | kept |
| 68 | A node refuses to start on secrets that others can read. | operations | `chmod` and start | – | not checked |

## Limits by which the documents excuse lost data, a wrong answer or a hang
| # | Excuses | Limit | Source |
|---|---|---|---|
| L1 | Loss | Two disks of one group, both rolled back by less than their marks' age, while the writer is lost. Marks age without bound while the metadata store is down. Shown by V1 and V8. | promises; design R9 |
| L2 | Loss | An old copy of the metadata, of the same epoch and membership, is accepted. With disks restored too, the volume opens without later commits, and the last quarter of a second may never be reported. Shown by `old-metadata`, which lost 3,079 acknowledged commits and reported it, and by V9. | promises; design R13 |
| L3 | Loss | A restore across a failover uses an epoch's number twice, which is noticed only afterwards. Shown by V10 and V11. | promises |
| L4 | Loss | A false `vouch`; deleting more folders than a zone and a node; a disk named in `rebuild-metadata --lost` is erased if it returns. There are no backups. | promises; runbook; README |
| L5 | Loss | Disks that do not keep what they synced. Damage that hides over 8 MiB of journal looks like a torn tail. The scrubber does not read the journal. | promises; storage |
| L6 | Loss | The embedded metadata store takes a last frame that is damaged after a power cut for a torn tail, and may hand out an epoch twice. | meta |
| L7 | Loss | Compaction drops the old revisions of other users of the same etcd. | meta |
| L8 | Wrong answer | The read lease and the 1 s bound assumed that clocks run at about the same rate. Since W31 no answer does. | promises; design R11 |
| L9 | Wrong answer | "Never backwards" is for one connection. A pool needs `min_lsn`. | promises |
| L10 | Wrong answer | Early results may be taken back. The bare tag of a write inside a transaction promises nothing. | sql; design R2 |
| L11 | Wrong answer | An `UPDATE` of a commutative column does not exclude others. | sql |
| L12 | Wrong answer | Nodes trust each other. Certificates do not expire and cannot be revoked. Disks are not encrypted. | promises; operations |
| L13 | Wrong answer | Differences from PostgreSQL: `SET id = id + 1` may meet a duplicate; a failing constant may not fail; a volatile function in DDL may run twice; notices past the budget are dropped; more cases of `40001` and `40P01`. | sql |
| L14 | Wrong answer | `verify` skips the catalog's tree, the free pages, `NOT VALID` constraints and checks that are not immutable. | operations |
| L15 | Hang | A commit in flight waits for four copies, however long that is, also when the writer alone is cut off from them. Its outcome is unknown if the connection ends. Shown by `cut-degraded` and V5. | runbook |
| L16 | Hang | After a zone and a node, commits wait for repair, which needs a third node in the zone and the metadata store. | promises; README |
| L17 | Hang | Recovery waits for three copies, or for a fourth or a `vouch` if nodes restarted unseen. Shown by `vouch` and V6. | design R9; runbook |
| L18 | Hang | Without the metadata store there is no failover, repair or node start, and commits wait once the headroom is used. An old copy of it never mends itself. | runbook |
| L19 | Hang | With three full disks in a group, commits stop, and `DROP` cannot help. Shown by N1 and N2. | runbook |
| L20 | Hang | A commit too large for a small journal costs a failover. Later commits wait while a large transaction is merged. | storage; engine; runbook |
| L21 | Hang | A reader can delay a row's writers for about 5 s. One pass over a very large value ignores cancels. | sql |
