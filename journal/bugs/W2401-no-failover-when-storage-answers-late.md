# W2401: nobody takes over from a dead writer while storage's answers take over 0.6 s

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** a replica takes over by itself, and recovery waits only for lack of copies (P43, P47). **Needs:** a long delay between zones, and the loss of the writer.
**Shows:** Packets from two zones' storage reach the database nodes 650 ms late. An open session still commits. The writer is killed and started again. Expected: a slow recovery. Got: nobody claims in 40 s, and `status` says that recovery waits for 3 of 6 copies, though all six answer (2 of 2). **Control:** 200 ms. **In 0.2.0:** Yes (1 of 1).

## Cause
`Follower::watch` in `crates/volume/src/following.rs` drops answers after `INQUIRY_TIMEOUT`, and `Suspicion::answer` in `crates/protocol/src/recovery/failover.rs` counts `ANSWER_LIFE` from the question. Both are a fixed 600 ms, so a later answer never counts. W577 is the like for the metadata store.

## Fix
Once a node's answers are late even to questions asked after the first late answer came, they count from their arrival (`protocol/src/recovery/lateness.rs`). A pause of the replica cannot cause that.

That alone made equally late nodes depose each other. So a leader allows for its round trip when it tells a node that it hears it, and a replica takes its own delay off the silence that a node reports.

The successor is no better off than the dead writer was: with a round trip of over 0.5 s it has no lease, and refuses logins.

## Test
`replicas_whose_links_are_as_late_as_the_writers_replace_it_only_when_it_dies`, in `crates/sim/tests/scenarios/slow_links.rs`.
