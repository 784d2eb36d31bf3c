# D103: after a replica has been restarted, cancels through HAProxy go to another replica and do nothing

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** deploy/haproxy.cfg: "A request to cancel, and each worker of `pg_dump -j`, opens a connection of its own, which must reach the same node as the first." P184. **Needs:** an operator's step (one restart), or an ordinary fault.
**Shows:** the replica that serves a client on the read port is restarted. The client connects again, and gets the other replica. With the cluster healthy again, each of its three cancelled queries runs to its end, with no error to the canceller. A second connection's `SET TRANSACTION SNAPSHOT`, as a worker of `pg_dump` sends, fails with `22023` (3 of 3).
**Control:** no restart. All three queries end with `57014`, and the snapshot is taken.

## Cause
`balance source` hashes over the servers that are up now, and remembers nothing. When the preferred replica returns, new connections go to it while a pool's stay on the other. A session that fell back to the writer (`use_backend writer if { nbsrv(replicas) eq 0 }`) should fare the same once a replica returns (not tried).

## Fix
The replicas' backend remembers each client's address, and moves it only when its replica is marked down, which closes its connections too.

## What is open
A session that fell back to the writer is still parted from its later connections once a replica returns. HAProxy could only end such sessions then, or keep all of that client's reads on the writer for as long as its pool lives.
`checks/known-bugs/D103-a-cancel-through-haproxy-reaches-another-replica.py` shows it, and is expected to fail.

Keeping a client that had fallen back on the writer, for as long as it had a connection there, mended the cancels. But the outside check's `one-address` then found the address for reads leading to the writer while both replicas served.
That sends a pool's reports to the writer for good, which is worse, so it was undone.

[The gateway](../gateway.md) does not have this fault, since it sends a cancel over the link of the session that it names.

## Test
`readers_stay_together_when_a_replica_returns_and_leave_a_proxy_that_is_replaced`, in `crates/ledgerline/tests/cluster/haproxy.rs`.
