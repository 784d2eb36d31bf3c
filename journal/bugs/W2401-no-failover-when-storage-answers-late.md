# W2401: nobody takes over from a dead writer while storage's answers take over 0.6 s

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** a replica takes over by itself, and recovery waits only for lack of copies (P43, P47). **Needs:** a long delay between zones, and the loss of the writer.
**Shows:** Packets from two zones' storage reach the database nodes 650 ms late. An open session still commits. The writer is killed and started again. Expected: a slow recovery. Got: nobody claims in 40 s, and `status` says that recovery waits for 3 of 6 copies, though all six answer (2 of 2). **Control:** 200 ms. **In 0.2.0:** Yes (1 of 1).

## Cause
By reading: `Follower::watch` in `crates/volume/src/following.rs` drops answers after `INQUIRY_TIMEOUT`, and `Suspicion::answer` in `crates/protocol/src/failover.rs` counts `ANSWER_LIFE` from the question. Both are a fixed 600 ms, so a later answer never counts. W577 is the like for the metadata store.

## Fix
None yet.

## Test
`checks/known-bugs/W2401-no-failover-when-storage-answers-late.py`, which is expected to fail.
