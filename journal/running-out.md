# Connections, descriptors and etcd's room

**Decision.** Each port has a share of the limit on open files, and three connections are kept for superusers. `status` reports full connections, and an etcd that nobody compacts.

**Problem.** At 10,000 connections the superuser was locked out while `status` said healthy. With 256 open files the 154th client hung, and `status` said that a working writer was gone.
An etcd with roles refused our compactions, we dropped the error, and failover ended when it filled.

| Question | Chosen | Rejected |
|---|---|---|
| Where the reserve goes | Beyond the 10,000, so a pool of that size still fits | Within them |
| A low limit on open files | Clients get half, or all but 8,192. Sockets that are logging in or closing count too. | Refusing to start, as many shells allow 4,096. Counting only sessions, as a silent crowd takes as many descriptors. |
| A full node's `/writer` | Still passes | Failing it, as a load balancer would end the sessions that work |
| A refused compaction | Reported after three, if the first one's revision can still be read | Reporting each, which is false where etcd compacts by itself |

Compaction does not bound etcd's Raft log. After 15,000 of our writes a member had 1.24 GB, and 0.56 GB with a snapshot every 1,000 entries, so `deploy/etcd.env` sets that.

**Limits.** Clients that all log in as a superuser take the reserve too, as in PostgreSQL. The counting of refusals has a unit test, but has not met an etcd that refuses: with a limited role on 3.4.16, nothing was reported.
