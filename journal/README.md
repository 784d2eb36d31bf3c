# The journal

One entry for each key decision: the problem and how we knew, the options with their numbers, what failed, and our wrong guesses.
Entries use the names, paths and figures of their day. [The glossary](../docs/internals/glossary.md) has the present words (a *holder* is now a leader, a *newcomer* a learner),
and [Performance](../docs/performance.md) the present figures.

**Start with** [the brief](brief.md), and then [why the engine is our own](sql-engine.md), [what Aurora's papers leave open](recovery-protocol.md),
[how a batch reaches the fleet](fan-out.md) and [how a row is logged without reading its page](blind-writes.md).

Entries name three commits often. At 88c81b7 the work forked. One line mended bugs, and became release 0.1.0 at f064343c. The other added backups and speed on an aged ledger,
and ended at 75bfca7. The present tree [merges the two](merging-the-lines.md).

## Decisions
| Subject | Entries |
|---|---|
| What it must be | [The brief](brief.md); [our own engine, or PostgreSQL's](sql-engine.md); [what the papers leave open](recovery-protocol.md) |
| The log and its shipping | [An LSN names a batch](lsn-names-a-batch.md); [how a batch reaches 2,400 segments](fan-out.md); [fewer packets for each](relay-designs.md); [filling a few groups at a time](narrow-stripes.md); [links](links.md); [backoff](backoff.md); [a slow leader](slow-leader.md); [replicas pass the feed on](sharing-the-feed.md); [batches that reach every group](wide-batches.md) |
| Failover and repair | [Failover, measured](failover.md); [a quicker failover](quick-failover.md); [one address for the writer](one-address.md); [forgetting cuts](forgetting-cuts.md); [what runs out](running-out.md); [repair, measured](repair.md); [standbys](standbys.md); [handing over unasked](handing-over.md); [taking over warm](warm-takeover.md); [copies that resume](copies.md); [one large segment](large-segments.md); [repair on a congested link](congested-repair.md); [slow voters](slow-voters.md); [lending an absent zone's seats](lending-seats.md); [stand-ins](stand-ins.md); [losing the writer's zone](losing-the-writers-zone.md); [sick writers](sick-writers.md); [where each sick part stands](sick-parts.md) |
| Which disks to believe | [A node is its disk](a-node-is-its-disk.md); [how many replies](old-disks.md); [waiting for silent nodes](silent-nodes.md); [a name belongs to one machine](adopt.md); [one alarm for disks that are set aside](set-aside-disks.md); [restarts under a writer, and disks that return](restarted-disks.md); [the one limit](put-back-with-memory.md); [the rules that these replaced](rules-0.1.0.md); [the verdicts that led to it](stated-limits.md); [an empty directory answers for no disk](empty-directories.md) |
| Which metadata to believe | [One value](one-metadata-value.md); [a generation, in place of a watch](generation.md); [reporting lost commits](lost-commits.md); [lost metadata](lost-metadata.md); [lost during a repair](rebuilding-during-repair.md) |
| Backups | [Backing up from storage](archive.md); [fewer requests](archive-requests.md); [the archive's veto](archive-veto.md); [restoring before the volume exists](restore.md); [one history in each timeline](archive-terms.md); [the archive's memory](archive-memory.md); [the archive's identity](archive-identity.md); [a standby region](standby-region.md); [one record for each handover](one-record-for-each-handover.md); [clones and named snapshots](clones.md); [restoring a clone's map](restoring-a-clones-map.md); [the present, without clocks](the-present-without-clocks.md); [a region's lineage](a-regions-lineage.md) |
| Changes out and in | [Where a stream of changes comes from](change-log.md); [subscriptions, and moving in](subscriptions.md); [moving from a managed server](managed-sources.md); [failing back](failing-back.md); [a transaction's outcome](transaction-ids.md); [a source that has lost log](source-continuity.md); [when a slot moves](slot-moves.md); [comparing everything](import-compares-everything.md); [steps that check themselves](import-steps-check-themselves.md) |
| A storage node's files | [The layout](storage-node.md); [layers or an LSM store](layers-or-lsm.md); [the size of a page](page-size.md); [parity for bad blocks](bad-blocks.md); [memory and start](storage-memory.md); [CPU and bytes](storage-cpu.md) |
| Merges and room | [Which layers to merge](merge-policy.md); [long merges](long-merges.md); [keeping out of the journal's way](background-bursts.md); [freeing files in steps](freeing-files.md); [dropped data](dropped-data.md); [one ledger for a disk's room](room-ledger.md) |
| Reading pages | [A small cache](page-misses.md); [what the cache keeps](cache-admission.md); [its size](cache-size.md); [one disk read for a page](one-read-a-page.md); [scheduling reads](scheduling-reads.md); [keeping to fewer copies](spilling-reads.md); [leaves that are read once](reads-of-split-leaves.md); [cold keys side by side](foreseeing-keys.md) |
| Inserts beyond memory | [Blind writes](blind-writes.md); [filters of evicted leaves](key-filters.md); [probes](probes.md); [keys in any order](cold-keys.md); [storage's filters](storage-filters.md); [saving them](saved-filters.md); [what random keys write](random-key-writes.md); [splitting ahead](splitting-ahead.md); [the fill of new indexes](index-fill.md); [keys that drift](drift.md); [the applier's waits](applier-waits.md); [a cheaper applier](cheaper-applier.md); [the applier at the peak](applier-at-the-peak.md); [probes in groups](probes-in-groups.md); [the stages of a cold payment](stages-of-a-cold-payment.md); [compact parents](compact-parents.md); [prepaid room](prepaid-room.md); [one run for a cold call](one-run-for-a-cold-call.md); [gathering calls](gathering-calls.md); [how long a round lasts](slack.md); [storage under random keys](storage-under-random-keys.md) |
| Snapshots | [Fresh reads in one round trip](fresh-reads.md); [where their time goes](tracing-a-read.md); [replicas that are far from storage](distant-replicas.md); [reading a page that has changed](old-snapshots.md); [a version of each changed page](pinned-versions.md); [ending old snapshots](snapshot-horizon.md); [a statement's own log](own-log.md); [exported snapshots](exported-snapshots.md) |
| Hot rows | [Dependence by column](dependence-by-column.md); [handing a row on](busy-rows.md); [following a changed key](following-rows.md); [increments that do not queue](escrow.md); [early results](early-results.md); [seniority for retries](seniority.md); [what a round trip costs](round-trips.md) |
| Large transactions | [a million rows](large-transactions.md); [staging leaves](staging-leaves.md); [spilling to disk](spilling-transactions.md); [linking parents](shadow-parents.md); [one way to log pages ahead](logging-ahead.md); [a leaf at a time](large-updates.md); [deleting in runs](large-deletes.md); [locks on runs](loading.md); [a large `COPY`](large-loads.md); [sparing the neighbours](neighbours.md) |
| Planning and running SQL | [Three crates](three-sql-crates.md); [plans without statistics](plans-without-statistics.md); [statistics from the trees](statistics.md), [under locks and policies](statistics-under-locks-and-policies.md); [reading less than the whole table](reading-less.md); [the cost of functions](function-costs.md); [composite keys](composite-keys.md); [one row at a time](running-ahead.md); [where a function may write](writing-calls.md); [literals](literals.md); [decimals](numeric.md); [enum ranks](enum-ranks.md); [writable views and users' aggregates](writable-views.md); [notifications](notifications.md); [a session's state, by lifetime](session-lifetimes.md); [Locales](locales.md) |
| The catalog and DDL | [Definitions stay text](definitions-stay-text.md); [stored SQL](stored-sql.md); [concurrent builds](concurrent-builds.md); [more databases than one](databases.md); [which catalog a statement sees](stale-catalogs.md); [concurrent DDL](concurrent-ddl.md); [DDL in an old snapshot](ddl-in-old-snapshots.md); [temporary tables](temporary-tables.md) |
| Keeping clients apart | [Clients that vanish](vanished-clients.md); [a crowd of logins](logins-in-order.md). [Event loops](connection-threads.md); [stuck ones](stuck-event-loops.md); [bounded statements](bounded-statements.md); [one memory budget](client-memory.md); [metering compilation](metered-compilation.md); [panics](statement-panics.md); [whether a request has committed](request-outcomes.md) |
| Security | [Whose rights code runs with](owners-code.md); [row security](row-security.md); [what an error may quote](error-details.md); [pending logins](pending-logins.md); [PostgreSQL's advisories](advisories.md); [what TLS costs](tls-cost.md); [certificates that expire](certificates.md); [revoking them](revoking-certificates.md); [failed logins](failed-logins.md) |
| Running it | [Health as a client sees it](health.md); [blockers, counts and logs](seeing-sessions.md); [checking tables online](verify.md); [pinning the formats](formats.md); [upgrades without a stop](rolling-upgrades.md); [rehearsing the guide](rehearsal.md); [one gate for upgrades](upgrade-gate.md); [checking indexes while nodes are mixed](checking-indexes-during-a-rolling-upgrade.md) |
| The speed of a payment | [The baseline](baseline.md); [the load generator](load-generator.md); [the commit path](commit-path.md); [its stages on separate machines](commit-stages.md); [when a batch closes](closing-a-batch.md); [a shorter commit](shorter-commit.md); [overlapping a round](overlapped-rounds.md); [memory latency](engine-memory-latency.md); [prefetching keys](prefetching-keys.md); [fifteen replicas](fifteen-replicas.md); [short of cores](short-of-cores.md); [CPU for a payment](cpu-per-payment.md); [a second look](cpu-second-look.md); [the writer's loops](writer-loops.md); [the ceiling of the peak](ceiling-of-the-peak.md); [grouped calls](grouped-calls.md); [their SQL](grouped-calls-sql.md); [groups side by side](groups-side-by-side.md); [groups that are equal by construction](groups-equal-by-construction.md); [profile-guided builds](profile-guided-builds.md); [other workloads](other-workloads.md); [its slowest share](slowest-share.md); [the slowest to apply](slowest-to-apply.md); [ordinary transactions](ordinary-transactions.md); [few quick clients](few-quick-clients.md) |
| Documents | [A manual arranged by task](the-manual.md) |
| Clients' connections | [A gateway beside the application](gateway.md); [moving a session](moving-a-session.md) |
| Partitions | [One plan for all partitions](partitions.md); [partitions, streams and a large deletion, measured](maintenance-beside-payments.md); [the rules of a write](rules-of-a-write.md); [DDL that waits outside the queue](partition-ddl-waits.md) |
| Real programs | [Which of 27 load, and what moving in from Aurora still lacks](real-programs.md) |
| Search | [GIN indexes as plain entries, and text search](gin.md) |
| Types | [Domains, composite columns and bit strings](domains-and-composite-columns.md); [changed row types, hidden rows, shown sequences and revocations](rows-views-and-revocations.md); [a type with its modifier and collation](a-type-with-its-modifier-and-collation.md) |
| Parallel work | [One way to split work by key range](key-ranges.md) |
| Testing | [The simulator](simulator.md); [old disks in its seeds](old-disks-in-the-seeds.md); [the model check](model-check.md); [fuzzing](fuzzing.md); [generated schedules](generated-schedules.md); [grouped calls, from outside](testing-grouped-calls.md); [the gateway, from outside](testing-the-gateway.md); [making the audit able to fail](audit-traps.md); [one testbed](testbed.md); [every change in two releases](every-change.md); [the bad day](the-bad-day.md); [its first runs on separate machines](first-bad-days.md); [the checks of 8beeb251](checks-at-8beeb251.md); [those of 1132dd57](checks-at-1132dd57.md); [the checks of 0.3.0](checks-of-0.3.0.md); [a stricter simulator](stricter-simulator.md); [reports of searches for bugs](testing); [the checks of the mended code](final-checks.md); [tests that were changed after failures](reviewed-tests.md); [one package for the scripts' clusters](one-rig.md); [tests run what ships](tests-run-what-ships.md) |

## Designs that are not in the product
[Eight changes](left-out-of-0.2.0.md) were left out of 0.2.0. The code of those below is in commit 75bfca7, unless the row names another.

| Design | Why it was left out |
|---|---|
| [The clock group](clock-group.md), in commit ad7d03e3 | It opens unaided after a power cut, but loses a commit in a history that is safe today |
| [The front group](front-group.md), in commit c636781c | It commits a record before the record's own group has it |
| [Temporary objects as an overlay](temporary-overlays.md) | It would misread a volume whose counter of OIDs has passed 2³⁰ |
| [Plans checked by their look-ups](plan-dependencies.md) | It gains nothing without DDL, and replaces a check that had since been mended |
| [Long keys](long-keys.md) | It adds a format of rows without a version |
| Reusing a key that the snapshot still has, which has no entry | It reverses tests of isolation |
| [Copying by pages](copying-by-pages.md), and [trial copies](trial-copies.md) | They reserve no room, and missed their target in four runs of four |
| [A thread for each large call](cancelling-large-calls.md), and [busy polling](round-trips.md) | The other line had its own scheme for statements that compute |

## Records
| Subject | Entries |
|---|---|
| Speed | [Release 0.3.0](measurements-0.3.0.md); [a new ledger](measurements-new-ledger.md); [an aged one](measurements-aged-ledger.md); [18 to 1,000 storage nodes](measurements-separate-machines.md); [hundreds of machines](a-thousand-machines.md); [the fleet of 480](the-fleet.md); [the whole bad day](the-whole-bad-day.md); [where the time goes at full size](where-the-time-goes.md); [grouped calls on a quiet machine](grouped-calls-on-32-cores.md); [the targets on a quiet machine](the-targets-on-32-cores.md); [why the peak does not last](the-peak-and-the-disk.md); [100 GB](measurements-100-gb.md); [what each line published](measurements-two-lines.md); [the merged tree beside both](merged-speed.md); [after fresh reads](speed-after-fresh-reads.md); [after shared rounds](speed-after-shared-rounds.md); [fourteen minutes on an aged ledger](fourteen-minutes.md); [200 GB on separate machines](measurements-200-gb.md); [what the fixes since 0.2.0 cost](cost-of-the-fixes.md); [after closing the known losses](after-the-known-losses.md); [what the fixes to 0.3.0 cost](cost-of-the-fixes-to-0.3.0.md); [the cold ledger](the-cold-ledger.md), and [its testing](testing/the-cold-path.md); [the bad day at the full rate](the-bad-day-at-the-full-rate.md) |
| Promises | [The first list and its verdicts](promises-at-88c81b7.md); [every later check](outside-checks.md); [where the documents disagreed](contradictions.md); [those of 0.2.0](promises-of-0.2.0.md), which later entries cite as P7 and up |
| Bugs | [**Every bug, by mechanism, open or mended**](bugs/README.md); [the earliest](bugs-found.md); [the known issues of 0.1.0](known-issues-0.1.0.md); [the changes that led to it](before-0.1.0.md); [those found in 75bfca7](unlanded-work.md); [and in its SQL](unlanded-work-sql.md) |
