# How `bench` makes and times its load

**Decision.** `ledgerline bench` has a small PostgreSQL client of its own. It offers load in an open loop, and
counts each wait from when the request was due.

**Problem.** The number that matters is a p99 of 20 ms at 60,000 payments a second, with the load
generator on the same machine as everything else. It must cost little, and must not hide stalls.

**Options.** None was built twice; these are arguments, not measurements.
- *pgbench alone.* It stays the tool for flat-out comparisons. But a client ends at its first lost
  connection, so it cannot measure a failover, and it cannot say which payments were acknowledged.
- *tokio-postgres.* Each connection is a task, and each request crosses two channels. It also picks
  what shares a packet, which is one of the things to be varied.
- *A client of our own*, some 400 lines: Bind, Execute and Sync written straight into a buffer, on
  one single-threaded runtime for each thread. Chosen.

**Three things that would have bent the figures.**
- Tokio's timers round up to a millisecond, and a wait counts from when a request was due. So
  arrivals are paced by a timerfd, at most every 200 µs.
- A request timeout would make clients leave a writer that is only slow, and add a reconnect storm to
  an overload. Instead every host is polled, and clients move when another one says it is the writer.
- SCRAM's key derivation is slow on purpose, and hundreds of clients repeating it at once would be
  charged to the failover. The salted password is derived once.
