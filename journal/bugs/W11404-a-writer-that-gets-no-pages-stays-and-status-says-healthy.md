# A writer that gets acknowledgments but no pages stays the writer, while `status` says healthy

Found by a model that recorded clients' requests under faults.

## How it showed
- **Kind:** hang.
- **Promise:** 39 and 107, that a cut-off or badly linked writer is replaced, and 53, that `status` is truthful about `writable` and `health`.
- **Needs:** large packets from storage to the writer are lost, and payments touch rows that are not cached. The load may be light.
- **What happens:** each payment waits 15 s and fails with `58030`. In 40 s there were 0 or 1 commits and no failover, and `status` gave `healthy`, `writable: true` and no problem.
- **Shown:** 2 of 2 times. The record's rule on `status` also caught it, in three runs in which a writer's incoming large packets were lost.
- **Control:** if the small packets are lost too, a replica takes over, and commits go on within 3 s.
- **Cause:** nothing judges a writer by its page reads. `Reads::expire` (`protocol/src/reads/mod.rs`) only fails the statement. `watch_storage` (`volume/src/reach.rs`) asks by small inquiries, which arrive,
  and `Samples::vitals` (`sickness/vitals.rs`) looks only at what the node sends. The journal admits that incoming loss gives no sign of sickness, but no page says that payments can stop altogether while `status` is healthy.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11404-a-writer-that-gets-no-pages-stays-and-status-says-healthy.py) is expected to fail.
