# W2403: a writer whose link has a long delay refuses every login, and a sound replica never takes over

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** if the writer cannot commit, a replica that would end the stall takes over (P54, P43). **Needs:** an ordinary fault (delay on the writer's link).
**Shows:** Packets reach the writer 850 ms late. Expected: the replica takes over. Got: both nodes refuse every login for all of 40 s, and `status` says unavailable (3 of 3). At 700 ms the replica did take over (1 of 1). In one run with an open session that went on committing, `/writer` began to answer 503 at 300 ms, and logins failed from 550 ms, with no failover. **Control:** those packets are dropped, and the replica takes over. **In 0.2.0:** Yes (1 of 1).

## Cause
`Rounds::confirm` in `crates/protocol/src/reads/lease.rs` gives no lease once a round takes longer than `LEASE`. But `Leader::appends` in `leader/sending.rs` sets `hears_you` by when a reply last came, however old it was. So no storage node is deaf, and `Suspicion::should_claim` in `failover.rs` has no ground against a stuck leader that all nodes hear.

## Fix
While its leases come late, the writer times its links with echoes, which touch no disk. If one has taken over 250 ms for 2 s, the writer's stall notice to that node says so.
A replica that the node answers within 125 ms then counts it as lost to the writer. So slow disks, or a delay that all share, cause no failover.
Nor does a delay while over 512 kB of log are in flight, which may be of the writer's own making.

The notice has a new field, `is_link_late`, which nodes of 0.2.0 ignore.

## Test
`a_writer_whose_link_is_too_late_for_a_lease_is_replaced_by_a_replica_with_a_sound_one`, in `crates/sim/tests/scenarios/slow_links.rs`.
