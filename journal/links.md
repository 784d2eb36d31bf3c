# Links between nodes

**Decision.** A sender writes to the socket itself when nothing is queued. A dead link is noticed by the kernel's
timeouts, and not by heartbeats of ours. Status and admin calls share the node's port.

**Problem.** A commit crosses a link twice, a writer has up to two thousand of them, and the failover
targets leave about a second for a link to notice that a partition has ended.

**Sending.** The usual design gives each link a queue and a task, which costs a wake-up on another
thread for each message. Here the sender writes to the socket itself when nothing is queued, under
TLS too, and the task takes over only when the socket is full. The queue-only design was not built,
so the gain is argued and not measured.

**Silence.** TCP doubles its retransmission interval, so after a cut of 15 s an old connection can
stay idle for about as long again. Options: heartbeats of our own, which mean messages and timers on
every idle link, and drop the link of a peer that is only busy; or the kernel's `TCP_USER_TIMEOUT`
and keep-alives. We use the kernel's, at 2.1 s, with a new connection attempt every 400 ms.

**Measured** (`quick` build, busy machine, one trial each). The cluster of
`docs/operations.md`, with etcd and mutual TLS, ran in fifteen network namespaces on one bridge. A
replica's port was taken off the bridge, and put back. Time until its `/replica` check passed again:

| Cut for | 1.5 s | 4 s | 7 s | 15 s |
|---|---|---|---|---|
| Serving after | 322 ms | 294 ms | 217 ms | 250 ms |

**Status and admin calls** share the node port, told apart by their first byte. A port of their own
would have needed a second listener, credential and client; this way mutual TLS covers them too.
