# W2403: a writer whose link has a long delay refuses every login, and a sound replica never takes over

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** if the writer cannot commit, a replica that would end the stall takes over (P54, P43). **Needs:** an ordinary fault (delay on the writer's link).
**Shows:** Packets reach the writer 850 ms late. Expected: the replica takes over. Got: both nodes refuse every login for all of 40 s, and `status` says unavailable (3 of 3). At 700 ms the replica did take over (1 of 1). In one run with an open session that went on committing, `/writer` began to answer 503 at 300 ms, and logins failed from 550 ms, with no failover. **Control:** those packets are dropped, and the replica takes over. **In 0.2.0:** Yes (1 of 1).

## Cause
By reading: `Rounds::confirm` in `crates/protocol/src/lease.rs` gives no lease once a round takes longer than `LEASE`. But `Leader::appends` in `leader/sending.rs` sets `hears_you` by when a reply last came, however old it was. So no storage node is deaf, and `Suspicion::should_claim` in `failover.rs` has no ground against a stuck leader that all nodes hear.

## Fix
None yet.

## Test
`checks/known-bugs/W2403-writer-with-a-late-link-serves-nobody-and-stays.py`, which is expected to fail.
