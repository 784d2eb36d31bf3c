# The journal

One entry for each key decision: the problem, the options with their numbers, the choice, and what
went wrong. [`docs/performance.md`](../docs/performance.md) has the current figures.

| Subject | Entries |
|---|---|
| Before any code | [Our own engine](sql-engine.md), [recovery's traps](recovery-protocol.md), [fan-out](fan-out.md) |
| The protocol | [An LSN names a batch](lsn-names-a-batch.md), [one metadata value](one-metadata-value.md), [a node is its disk](a-node-is-its-disk.md), [links](links.md), [sharing the feed](sharing-the-feed.md), [failover](failover.md), [repair](repair.md), [lost commits](lost-commits.md), [old disks](old-disks.md), [backoff](backoff.md), [handing over unasked](handing-over.md), [lost metadata](lost-metadata.md) |
| Storage | [A node's files](storage-node.md), [layers or an LSM store](layers-or-lsm.md), [page size](page-size.md), [page misses](page-misses.md), [scheduling reads](scheduling-reads.md), [bursts of merges](background-bursts.md), [bad blocks](bad-blocks.md), [copies](copies.md), [dropped data](dropped-data.md), [one read a page](one-read-a-page.md), [long merges](long-merges.md) |
| The engine | [Old snapshots](old-snapshots.md), [ending them](snapshot-horizon.md), [busy rows](busy-rows.md), [large transactions](large-transactions.md), [staging their leaves](staging-leaves.md), [loading](loading.md), [memory latency](engine-memory-latency.md), [closing a batch](closing-a-batch.md), [following rows](following-rows.md), [increments that do not queue](escrow.md), [what the cache keeps](cache-admission.md), [taking over warm](warm-takeover.md), [early results](early-results.md), [seniority for retries](seniority.md), [large updates](large-updates.md) |
| SQL and connections | [Plans without statistics](plans-without-statistics.md), [running ahead](running-ahead.md), [literals](literals.md), [other workloads](other-workloads.md), [stored SQL](stored-sql.md), [bounded statements](bounded-statements.md), [panics](statement-panics.md), [stale catalogs](stale-catalogs.md), [temporary tables](temporary-tables.md), [concurrent DDL](concurrent-ddl.md), [the memory budget](client-memory.md), [large loads](large-loads.md), [whose rights code runs with](owners-code.md), [decimals](numeric.md), [enum ranks](enum-ranks.md), [event loops](connection-threads.md), [stuck event loops](stuck-event-loops.md), [TLS](tls-cost.md) |
| Running it | [Trying the doors and the guide from outside](strangers.md), [pinning the formats](formats.md), [checking tables online](verify.md), [health as a client sees it](health.md) |
| The main job | [The baseline](baseline.md), [the load generator](load-generator.md), [the commit path](commit-path.md), [its stages on separate machines](commit-stages.md), [fifteen replicas](fifteen-replicas.md), [short of cores](short-of-cores.md), [looking ahead](looking-ahead.md), [CPU for a payment](cpu-per-payment.md) |
| The ledger beyond memory | [Blind writes](blind-writes.md), and under Storage and The engine: one read a page, scheduling reads, what the cache keeps, loading |
| Bugs | [An entry for each, mended or open](bugs), named by its id. U12 is with U13, W131 with W130, W142 with W140, W192 with W190, and W262 with W260. Also the bugs in [the work that did not land](unlanded-work.md), commit `75bfca7`, and in [its SQL](unlanded-work-sql.md) |
| Evidence | [The simulator](simulator.md), [old disks in the seeds](old-disks-in-the-seeds.md), [the model check](model-check.md), [fuzzing](fuzzing.md), [generated schedules](generated-schedules.md), [the audit's traps](audit-traps.md), [bugs found](bugs-found.md), [the SQL bugs of work that was not taken](unlanded-work-sql.md), [those in the work that did not land](unlanded-work.md) |
