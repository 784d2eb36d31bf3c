# N107: Two clients can believe that they hold one advisory lock

Found by a model reading the project's records.

## How it showed
Two clients can believe that they hold one advisory lock. An idle session is not told that a failover has freed its locks until its next statement. Those who wait for it on the old writer go on waiting.
Recorded: `docs/promises.md`; `docs/sql-differences.md`, "Sessions and failovers". Cure: only asking a former writer for a lock was mended.

## Cause
The end of a term only marked the holders, and the mark was read when their next transaction began.

## Fix
The sweep that ends a deposed writer's listeners, once a second, now ends the holders too: idle or busy, and of a session's lock or an open transaction's. Their waiters then find that the node has stepped down, and end as well.

**What remains:** for that second, or while the old writer is frozen or cannot reach its client, the holder is not told. No server can close that gap, and PostgreSQL has it too. The holder can commit nothing meanwhile.

## Test
`a_failover_ends_the_silent_holders_of_advisory_locks_and_their_waiters`.
