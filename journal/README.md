# The journal

One entry for each key decision. Each opens with the decision, and then gives the problem, the options with
their numbers, and what went wrong. Entries use the names and paths of their day; [the glossary](../docs/design.md#glossary)
has the present words. [`docs/performance.md`](../docs/performance.md) has the current figures.

| Subject | Entries |
|---|---|
| Before any code | [Our own engine](sql-engine.md), [recovery's traps](recovery-protocol.md), [fan-out](fan-out.md) |
<<<<<<< main
| The protocol | [An LSN names a batch](lsn-names-a-batch.md), [one metadata value](one-metadata-value.md), [a node is its disk](a-node-is-its-disk.md), [links](links.md), [sharing the feed](sharing-the-feed.md), [failover](failover.md), [repair](repair.md), [lost commits](lost-commits.md), [old disks](old-disks.md), [backoff](backoff.md), [handing over unasked](handing-over.md), [lost metadata](lost-metadata.md) |
| Storage | [A node's files](storage-node.md), [layers or an LSM store](layers-or-lsm.md), [page size](page-size.md), [page misses](page-misses.md), [scheduling reads](scheduling-reads.md), [bursts of merges](background-bursts.md), [bad blocks](bad-blocks.md), [copies](copies.md), [dropped data](dropped-data.md), [one read a page](one-read-a-page.md), [long merges](long-merges.md) |
| The engine | [Old snapshots](old-snapshots.md), [ending them](snapshot-horizon.md), [busy rows](busy-rows.md), [large transactions](large-transactions.md), [staging their leaves](staging-leaves.md), [loading](loading.md), [memory latency](engine-memory-latency.md), [closing a batch](closing-a-batch.md), [following rows](following-rows.md), [increments that do not queue](escrow.md), [what the cache keeps](cache-admission.md), [taking over warm](warm-takeover.md), [early results](early-results.md), [seniority for retries](seniority.md), [large updates](large-updates.md) |
| SQL and connections | [Plans without statistics](plans-without-statistics.md), [running ahead](running-ahead.md), [literals](literals.md), [other workloads](other-workloads.md), [stored SQL](stored-sql.md), [bounded statements](bounded-statements.md), [panics](statement-panics.md), [stale catalogs](stale-catalogs.md), [temporary tables](temporary-tables.md), [concurrent DDL](concurrent-ddl.md), [the memory budget](client-memory.md), [large loads](large-loads.md), [whose rights code runs with](owners-code.md), [decimals](numeric.md), [enum ranks](enum-ranks.md), [event loops](connection-threads.md), [stuck event loops](stuck-event-loops.md), [TLS](tls-cost.md) |
| Running it | [Trying the doors and the guide from outside](strangers.md), [pinning the formats](formats.md), [checking tables online](verify.md), [health as a client sees it](health.md) |
| The main job | [The baseline](baseline.md), [the load generator](load-generator.md), [the commit path](commit-path.md), [its stages on separate machines](commit-stages.md), [fifteen replicas](fifteen-replicas.md), [short of cores](short-of-cores.md), [looking ahead](looking-ahead.md), [CPU for a payment](cpu-per-payment.md) |
| The ledger beyond memory | [Blind writes](blind-writes.md), and under Storage and The engine: one read a page, scheduling reads, what the cache keeps, loading |
| Bugs | [An entry for each, mended or open](bugs), named by its id. U12 is with U13, W131 with W130, W142 with W140, W192 with W190, and W262 with W260. Also the bugs in [the work that did not land](unlanded-work.md), commit `75bfca7`, and in [its SQL](unlanded-work-sql.md) |
| Evidence | [The simulator](simulator.md), [old disks in the seeds](old-disks-in-the-seeds.md), [the model check](model-check.md), [fuzzing](fuzzing.md), [generated schedules](generated-schedules.md), [the audit's traps](audit-traps.md), [bugs found](bugs-found.md), [the SQL bugs of work that was not taken](unlanded-work-sql.md), [those in the work that did not land](unlanded-work.md) |
||||||| base
| The protocol | [An LSN names a batch](lsn-names-a-batch.md), [one metadata value](one-metadata-value.md), [a node is its disk](a-node-is-its-disk.md), [links](links.md), [sharing the feed](sharing-the-feed.md), [failover](failover.md), [repair](repair.md), [lost commits](lost-commits.md), [backoff](backoff.md), [handing over unasked](handing-over.md), [lost metadata](lost-metadata.md) |
| Storage | [A node's files](storage-node.md), [layers or an LSM store](layers-or-lsm.md), [page size](page-size.md), [page misses](page-misses.md), [scheduling reads](scheduling-reads.md), [bursts of merges](background-bursts.md), [bad blocks](bad-blocks.md), [copies](copies.md), [dropped data](dropped-data.md), [one read a page](one-read-a-page.md), [long merges](long-merges.md) |
| The engine | [Old snapshots](old-snapshots.md), [ending them](snapshot-horizon.md), [busy rows](busy-rows.md), [large transactions](large-transactions.md), [staging their leaves](staging-leaves.md), [loading](loading.md), [memory latency](engine-memory-latency.md), [closing a batch](closing-a-batch.md), [following rows](following-rows.md), [increments that do not queue](escrow.md), [what the cache keeps](cache-admission.md), [taking over warm](warm-takeover.md), [early results](early-results.md), [seniority for retries](seniority.md), [large updates](large-updates.md) |
| SQL and connections | [Plans without statistics](plans-without-statistics.md), [running ahead](running-ahead.md), [literals](literals.md), [other workloads](other-workloads.md), [stored SQL](stored-sql.md), [bounded statements](bounded-statements.md), [panics](statement-panics.md), [stale catalogs](stale-catalogs.md), [temporary tables](temporary-tables.md), [concurrent DDL](concurrent-ddl.md), [the memory budget](client-memory.md), [large loads](large-loads.md), [whose rights code runs with](owners-code.md), [decimals](numeric.md), [enum ranks](enum-ranks.md), [event loops](connection-threads.md), [stuck event loops](stuck-event-loops.md), [TLS](tls-cost.md) |
| Running it | [Trying the doors and the guide from outside](strangers.md), [pinning the formats](formats.md), [checking tables online](verify.md), [health as a client sees it](health.md) |
| The main job | [The baseline](baseline.md), [the load generator](load-generator.md), [the commit path](commit-path.md), [its stages on separate machines](commit-stages.md), [fifteen replicas](fifteen-replicas.md), [short of cores](short-of-cores.md), [looking ahead](looking-ahead.md), [CPU for a payment](cpu-per-payment.md) |
| The ledger beyond memory | [Blind writes](blind-writes.md), and under Storage and The engine: one read a page, scheduling reads, what the cache keeps, loading |
| Evidence | [The simulator](simulator.md), [the model check](model-check.md), [fuzzing](fuzzing.md), [generated schedules](generated-schedules.md), [the audit's traps](audit-traps.md), [bugs found](bugs-found.md) |
=======
| The protocol | [An LSN names a batch](lsn-names-a-batch.md), [one metadata value](one-metadata-value.md), [a node is its disk](a-node-is-its-disk.md), [links](links.md), [sharing the feed](sharing-the-feed.md), [failover](failover.md), [repair](repair.md), [lost commits](lost-commits.md), [backoff](backoff.md), [a slow leader](slow-leader.md), [handing over unasked](handing-over.md), [lost metadata](lost-metadata.md), [continuous backup](archive.md), [restoring](restore.md) |
| Storage | [A node's files](storage-node.md), [layers or an LSM store](layers-or-lsm.md), [page size](page-size.md), [page misses](page-misses.md), [scheduling reads](scheduling-reads.md), [spilling reads](spilling-reads.md), [bursts of merges](background-bursts.md), [bad blocks](bad-blocks.md), [copies](copies.md), [copying by pages](copying-by-pages.md), [memory and start](storage-memory.md), [dropped data](dropped-data.md), [one read a page](one-read-a-page.md), [long merges](long-merges.md), [bytes for a payment](merge-policy.md), [what an fsync waits behind](freeing-files.md), [reads of leaves that split](reads-of-split-leaves.md), [trial copies and direct writes](trial-copies.md) |
| The engine | [Old snapshots](old-snapshots.md), [ending them](snapshot-horizon.md), [busy rows](busy-rows.md), [large transactions](large-transactions.md), [staging their leaves](staging-leaves.md), [loading](loading.md), [memory latency](engine-memory-latency.md), [closing a batch](closing-a-batch.md), [following rows](following-rows.md), [increments that do not queue](escrow.md), [what the cache keeps](cache-admission.md), [taking over warm](warm-takeover.md), [early results](early-results.md), [dependence by column](dependence-by-column.md), [seniority for retries](seniority.md), [large updates](large-updates.md) |
| SQL and connections | [Three crates](three-sql-crates.md), [plans without statistics](plans-without-statistics.md), [composite keys](composite-keys.md), [running ahead](running-ahead.md), [literals](literals.md), [other workloads](other-workloads.md), [stored SQL](stored-sql.md), [bounded statements](bounded-statements.md), [panics](statement-panics.md), [stale catalogs](stale-catalogs.md), [temporary tables](temporary-tables.md), [exported snapshots](exported-snapshots.md), [concurrent DDL](concurrent-ddl.md), [DDL in an old snapshot](ddl-in-old-snapshots.md), [temporary overlays](temporary-overlays.md), [what a plan depends on](plan-dependencies.md), [the memory budget](client-memory.md), [metered compilation](metered-compilation.md), [large loads](large-loads.md), [spilling transactions](spilling-transactions.md), [shadow parents](shadow-parents.md), [large neighbours](neighbours.md), [whose rights code runs with](owners-code.md), [decimals](numeric.md), [enum ranks](enum-ranks.md), [long keys](long-keys.md), [event loops](connection-threads.md), [round trips](round-trips.md), [stuck event loops](stuck-event-loops.md), [cancelling large calls](cancelling-large-calls.md), [TLS](tls-cost.md), [notifications](notifications.md) |
| Running it | [Rehearsing the guide](rehearsal.md), [rebuilding metadata during a repair](rebuilding-during-repair.md), [pending logins](pending-logins.md), [what an error may quote](error-details.md), [pinning the formats](formats.md), [checking tables online](verify.md), [health as a client sees it](health.md) |
| The main job | [The baseline](baseline.md), [the load generator](load-generator.md), [the commit path](commit-path.md), [its stages on separate machines](commit-stages.md), [packets for each batch](relay-designs.md), [18 to 1,000 storage nodes](measurements-separate-machines.md), [fifteen replicas](fifteen-replicas.md), [short of cores](short-of-cores.md), [prefetching keys](prefetching-keys.md), [CPU for a payment](cpu-per-payment.md), [CPU again, and profile-guided builds](cpu-second-look.md), [those as a target](profile-guided-builds.md) |
| The ledger beyond memory | [Blind writes](blind-writes.md), [filters of evicted leaves](key-filters.md), [probes](probes.md), [storage's filters](storage-filters.md), [other schemas](cold-keys.md), [the applier's waits](applier-waits.md), [the fill of new indexes](index-fill.md), [splitting ahead](splitting-ahead.md), [drift over an hour](drift.md), [a cheaper applier](cheaper-applier.md), [100 GB on separate machines](measurements-100-gb.md), and under Storage and The engine: one read a page, scheduling reads, what the cache keeps, loading |
| Records of runs | [On a new ledger](measurements-new-ledger.md), [on an aged ledger](measurements-aged-ledger.md) |
| Evidence | [The simulator](simulator.md), [the model check](model-check.md), [fuzzing](fuzzing.md), [generated schedules](generated-schedules.md), [the audit's traps](audit-traps.md), [one testbed](testbed.md), [bugs found](bugs-found.md) |
>>>>>>> shelf
