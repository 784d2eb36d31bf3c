# A client that vanishes while others wait for it

**Decision.** Five times a second the server lists the lock waits, and has the kernel probe the machine of each client that takes part in one. A client that is in another's way
is ended after twelve rounds (2.4 s) without a packet, if at least three probes or repeats of a reply went unanswered. Nothing is added to a statement's path.

**Problem.** A client updated the busiest account in an open transaction, and its packets then stopped. Nothing committed for 75.7 s, which is the keepalive's 30 s and nine probes of 5 s.

The trial has six storage nodes in network namespaces and 2,000 payments a second, and drops the holder's packets for 19 s. Both builds have the `edit` profile. The machine's 32 cores were crowded.

| Build | Machine's load | Longest stop of commits | Slowest payment | Payments a second |
|---|---|---|---|---|
| Before | 33 | 18.5 s, until the link came back | 19.1 s | 357 |
| After | 78 | 1.9 s | 2.6 s | 1,999 |

Twenty idle holders, each with a waiter, were then kept for 20 s behind a link that lost 5, 10, 20 or 30% of packets each way. None was ended at any rate.
That is no guarantee: Linux answers at most two keepalive probes a second, so a holder has about three chances in each silence, and a link that bad will end one sooner or later.

| Option | Verdict |
|---|---|
| A short keepalive or `TCP_USER_TIMEOUT` for everybody | Not built. A brief outage would end 10,000 idle connections that harm nobody |
| `TCP_USER_TIMEOUT` only while others wait | Not built. It also ends a live client whose window stays closed, such as a paused program with an unread result |
| A default `idle_in_transaction_session_timeout` | Not built. It cannot tell a slow program from a dead machine |
| Probing with protocol messages | Not built. Pools take unexpected bytes on an idle connection for its end |
| Keepalive probes on demand, judged from `TCP_INFO` | **Chosen** |

- **An unacknowledged reply** suppresses the keepalive, so its repeats count as the probes. `TCP_THIN_LINEAR_TIMEOUTS` spaces the first of them evenly. What that gains by itself was not measured.
- **A dead machine has many connections.** Found one by one as each got the row, thirty would cost thirty silences. So waiters are probed too, and are ended while somebody is behind them.
- **A session's advisory lock** is treated like any other, since programs also serialise payments with those. A leader that is elected by one can thus lose it in an outage of 2.4 s. It already could in a failover.
- **Not solved:** a client that vanishes after its window has closed is asked only by the kernel's window probes, whose intervals double. A client behind a live proxy is the proxy's to find.
