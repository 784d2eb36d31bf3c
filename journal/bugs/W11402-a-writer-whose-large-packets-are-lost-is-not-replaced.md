# A busy writer whose large packets to storage are lost is not replaced, and commits stop

Found by a model that recorded clients' requests under faults.

## How it showed
- **Kind:** hang.
- **Promise:** 39, that a replica takes over when the writer is cut off. The scenario `cut-gray` tries this very fault, and passes under its light load.
- **Needs:** a link between the writer and storage that drops packets of over 1,400 bytes, as after a wrong MTU, and a few hundred small commits in flight.
- **What happens:** there were 0 commits and 0 failovers in 150 s. `status` says that commits wait for storage nodes, all of which are sound. If the writer's whole link has the fault, the replicas refuse reads too.
- **Shown:** with 768 commits outstanding, 2 of 2 times, for 30 and 150 s. With 192 or 384 it showed 3 of 3 times, and one of those ended after 42 s. With the whole link, it showed 3 of 3 times with 384 or more outstanding, and with 192 the writer handed over after about 8 s, for lack of etcd.
- **Control:** with 12 commits outstanding, a replica took over within a few seconds, 3 of 3 times.
- **Cause:** once `Shipping::is_bulky`, `send_around_slices` (`protocol/src/leader/slow_links.rs`) repeats heartbeats on a second connection, with no limit on how long the slices have made no progress.
  So storage goes on hearing the writer, and `Suspicion::is_deaf` (`recovery/failover.rs`) holds for no node. `should_claim` has no ground for a writer that is stalled while all nodes hear it.
  The notices of `announce_stall` (`leader/sending.rs`) go by the blocked connections.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11402-a-writer-whose-large-packets-are-lost-is-not-replaced.py) is expected to fail.
