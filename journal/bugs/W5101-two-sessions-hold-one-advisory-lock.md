# W5101: two sessions hold one advisory lock

Found by a model testing the mends of failover and dumps.

## How it showed
A writer with no replica lost storage and the metadata store, but not its clients. A spare node was started and took over. For 29 s each node had a holder of the same lock, and the first was told nothing.
It came with the mend that keeps sessions through a stall. Before that, the first holder was ended in time.

## Cause
`Isolation::is_cut_off`, in `volume/src/leading/isolation.rs`, waits 30 s if it knows of no rival, even for sessions that hold advisory locks.

## Fix
Holders of advisory locks, and listeners, are ended after 1.5 s without a confirmation, as before. Only the other sessions are spared.

## Test
`a_writer_in_doubt_ends_only_the_sessions_that_rely_on_it_while_idle`, in `crates/server/tests/server/roles.rs`.
