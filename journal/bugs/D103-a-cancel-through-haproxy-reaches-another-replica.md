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

A client that has fallen back to the writer has its further connections sent there too, for as long as it has one there.

## Cost
A pool whose connections overlap keeps its reads on the writer after a replica has returned, until HAProxy is reloaded or the writer changes. The other way was to end such sessions when a replica returns, and a dump with them.

## Test
`readers_stay_together_when_a_replica_returns_and_leave_a_proxy_that_is_replaced` and `a_reader_that_fell_back_to_the_writer_stays_there_until_its_last_connection_ends`, in `crates/ledgerline/tests/cluster/haproxy.rs`.
