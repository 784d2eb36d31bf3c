# V10 and V11: database nodes took two epochs of one number for the same

## How it showed
The metadata and a zone's disks were restored from before a failover, while another zone was away. The next claim used
the same epoch's number again. Then the zone returned with a database node.

**V10.** If that was a replica, it kept its cache. After it took over, a table showed lost rows in place of acknowledged
ones, and a primary key could be inserted twice.

**V11.** If it was the first epoch's writer, it never stepped down. It sent its history to every storage node as a fence, and each
ended its boot to check that against the store, some twenty times a second. Commits all but stopped.

## Cause
Storage nodes compare the nonces of cuts, but database nodes compared only epochs' numbers. A replica asked only whether the
history annulled its position. And a storage node forgot that the store had just refuted the same fence.

## Fix
Database nodes name a claim by its epoch and nonce (`ClaimId`): the leader that a replica follows, the claim that it
succeeds, and the claim that a holder looks for in the store. A holder steps down when the store names another claim. If
the store has a cut by another claim for its epoch or a later one, it does so even if the store looks old otherwise.

A node halts when it meets a history that forks from the one that it has followed, whether in the store, in the feed or in
its own claim. It then starts with an empty cache.

A storage node remembers the cut that the store refuted, and drops further messages that bring it. That covers a stale writer
which cannot reach the store.

## Test
In `crates/sim/tests/scenarios/rollback.rs`, `a_replica_of_an_epoch_that_was_used_twice_stops` and
`the_first_writer_of_an_epoch_that_was_used_twice_steps_down_and_upsets_nobody_meanwhile`.
