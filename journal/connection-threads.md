# One event loop a thread, or work stealing?

**Decision.** Each thread runs its own event loop, and a connection is served by one loop at a time. A work-stealing
runtime cost more CPU in every run of look-ups, so only long requests go to one.

**Problem.** The writer must take 150,000 requests a second from up to 5,000 stock clients, and
fifteen replicas must share one machine. The budget for the wire was about 10 µs a request.

**Options.** All four are in commit 3f98846, behind environment switches.

1. *A loop for each thread*, with each connection staying on one.
2. The same, with *one task a loop waiting for commits*, so that the thread that learns of a durable
   batch wakes one task a loop, and not every connection.
3. Option 2, with wake-ups from other threads, such as lock grants, *served before local work*.
4. *One work-stealing runtime* of as many threads.

**Measured** on a 32-core machine that was busy with builds (load average 44 to 83), so rates varied
threefold between like runs and only CPU time is given. Release build, 8 loops, 6 storage nodes,
500,000 riders, no TLS, `pgbench -M prepared`, three runs of 3 to 6 s each; user and system time from
`/proc`, in µs a request.

| Option | Look-up, 64 clients: SQL threads | Payment, 512 clients: SQL threads | the writer's other threads |
|---|---|---|---|
| 1 | 13.1, 13.1, 13.5 | 43.1, 48.2, 42.1 | 13.0, 13.7, 14.0 |
| 2 | 13.7, 13.8, 14.6 | 41.9, 46.0, 43.3 | 13.3, 14.1, 13.6 |
| 3 | 13.3, 14.9, 15.2 | 42.9, 46.3, 55.4 | 13.4, 13.7, 17.9 |
| 4 | 15.7, 19.2, 19.9 | 43.1, 42.3, 49.2 | 12.8, 12.6, 13.9 |

**Choice: 1.** Stealing cost more for every look-up run, and nothing separates the rest, so the
simplest stays. Its weakness is that a long statement shares a thread with short ones; a request that
has had 1 ms therefore finishes in a work-stealing slow pool. Fixed loops also let plans and compiled
functions be cached by thread, so their reference counts are not fought over.

**Where the time goes** (the same machine, option 2 unless said).

- A look-up is about 5 µs of user time, parsing to reply, and 9 µs in the kernel. `strace -c` counted
  33,000 reads for 32,754 writes: one of each a request.
- In a profile of payments, the kernel had 39% of the SQL threads' samples, this crate, the session
  and tokio together 18%, and PL/pgSQL's interpreter 4%. So the wire misses its 10 µs once the kernel
  is counted, and only pipelining, which shares the system calls, brings it under.
- 5,000 connections added 61 MB to the writer, 12 KB each.
- Statements with their values written in are parsed every time. With `-M simple` a look-up took
  22 µs of user time, against 5.3 with `-M extended` and 5.1 with `-M prepared`.

**Wrong guesses.** That waking every connection from one thread would show in that thread's time: it
did not. That one long poll means a long statement: on a busy machine it often means preemption, and
2% of the writer's samples were payments in the slow pool. It now takes several polls.

**Not measured:** any of this on a quiet machine, where options 2 and 3 might show in the tail. The
simple protocol has since been [spared its parsing](literals.md).

`pgwire`'s message types are not used after all, only its SCRAM. They allocate for each field, and
replace bytes that are not UTF-8 where PostgreSQL gives an error.
