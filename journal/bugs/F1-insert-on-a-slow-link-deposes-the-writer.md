# F1: one INSERT of 25 MB deposes a writer whose link is slow

Found by a model testing recovery and repair.

## How it showed
**Promise:** docs/promises.md, "One client's statement neither stops the others nor deposes the writer". **Needs:** an ordinary fault (a slow link).
**Shows:** the writer's link is limited to 30 Mbit/s. One `INSERT` of 50,000 rows of 512 bytes. Expected: it takes about a minute. Got: a replica takes over, the insert gets `40001`, and another client `08007` (2 of 3; and 2 of 3 more at 40 and 50 Mbit/s, so run the script several times). At 100 Mbit/s it committed, but the replica refused reads. **Control:** the same rows in 250 statements.

## Cause
Heartbeats queued behind slices on each node's one connection, so storage stopped hearing the writer. And a slice counted as lost at 20 MB a second, so the queue filled with repeats.

## Fix
While over 64 kB are in flight and have waited 100 ms, heartbeats also go on a second connection (`leader/slow_links.rs`). With that much in flight, a slice is repeated only once an echo that followed it has come back, which shows that it is no longer queued.

That costs one more wait, of 30 ms or more, before a slice that was really lost is repeated under heavy load. A replica that cannot be fed fast enough still refuses reads meanwhile.

## Test
`a_large_commit_on_a_narrow_link_is_sent_once_and_deposes_nobody`, in `crates/sim/tests/scenarios/slow_links.rs`.
