# A client that vanishes while others wait for it

**Decision.** Five times a second the server lists the lock waits, and has the kernel probe the machine of each client that takes part in one. A client that is in another's way
is ended after twelve rounds (2.4 s) without a packet, if at least three probes or repeats of a reply went unanswered. Nothing is added to a statement's path.

**Problem.** A client updated the busiest account in an open transaction, and its packets then stopped. Nothing committed for 75.7 s, which is the keepalive's 30 s and nine probes of 5 s.

The trial has six storage nodes in network namespaces and 2,000 payments a second, and drops the holder's packets for 19 s. Both builds have the `edit` profile. The machine's 32 cores were crowded.

| Build | Machine's load | Longest stop of commits | Slowest payment | Payments a second |
|---|---|---|---|---|
| Before | 33 | 18.5 s, until the link came back | 19.1 s | 357 |
| After | 78 | 1.9 s | 2.6 s | 1,999 |

A first trial kept twenty idle holders for 20 s behind a link that lost up to 30% of packets, and none was ended. **A second trial contradicted it** ([W8551](bugs/W8551-a-lossy-link-passes-for-a-dead-machine.md)).
Linux answers at most two keepalive probes a second, so a holder has about three chances in each silence. So a client that misses two probes and then answers now has 10 s for the rest of the wait.
The table counts the live holders, of 40 at each rate, that were ended within 40 s. Each had a waiter, and each row is one run.

| Packets lost each way | 0 | 2% | 5% | 10% | 20% | 30% |
|---|---|---|---|---|---|---|
| Always 2.4 s (load 80) | 0 | 0 | 0 | 2 | 18 | 30 |
| 10 s once loss has shown (load 156) | 0 | 1 | 0 | 2 | 3 | 5 |

What remains should be clients whose first losses are three answers in a row. No client was ended in the second run's last 18 s. Only a probe that carries data is answered without that limit.

| Option | Verdict |
|---|---|
| A short keepalive or `TCP_USER_TIMEOUT` for everybody | Not built. A brief outage would end 10,000 idle connections that harm nobody |
| `TCP_USER_TIMEOUT` only while others wait | Not built. It also ends a live client whose window stays closed, such as a paused program with an unread result |
| A default `idle_in_transaction_session_timeout` | Not built. It cannot tell a slow program from a dead machine |
| Probing with protocol messages | Not built. Pools take unexpected bytes on an idle connection for its end |
| Keepalive probes on demand, judged from `TCP_INFO` | **Chosen** |

- **An unacknowledged reply** suppresses the keepalive, so its repeats count as the probes. `TCP_THIN_LINEAR_TIMEOUTS` spaces the first of them evenly. What that gains by itself was not measured.
- **A dead machine has many connections.** Found one by one as each got the row, thirty would cost thirty silences. So waiters are probed too, and are ended while somebody is behind them.
- **A session's advisory lock** was first treated like any other. That ended an elected leader in an outage of 2.4 s ([W8550](bugs/W8550-a-leader-loses-its-lock-in-a-brief-outage.md)), so waits for one no longer count. The price is that a program which serialises payments with one waits 75 s for a dead holder, as it did before.
- **Not solved:** a client that vanishes after its window has closed is asked only by the kernel's window probes, whose intervals double. A client behind a live proxy is the proxy's to find.
