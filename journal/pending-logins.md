# A limit on pending logins must not lock clients out

**Decision.** A port always accepts a new connection. When too many have not yet logged in, it drops the oldest
connection of the address that has the most.

**Problem.** The limit on such connections was in place and its tests passed, but nobody had attacked the limit itself.
One address opened idle connections to the writer's ports, and another then tried to get in.

| Port | Held open | With a plain limit | Dropping from the busiest address |
|---|---|---|---|
| SQL | 3,000; then 12,000 | A login took 9.8 s | 0.08 s |
| Node | 3,000 | `status` said that there was no writer | HEALTHY |
| HTTP | 1,000 | `/writer` failed, so a load balancer would drop the writer | 200 |

**Options.** A limit for each address shuts out a pool's own host after a failover, when all its
connections log in at once. Dropping the oldest of all lets a fast attacker push out slow, honest
logins. Neither was built. **Chosen:** a new connection always gets in, and a full port drops the oldest
connection of the address that has the most. It does not help against
thousands of addresses, nor against an attacker who spends our processor on handshakes.

## A lapsed lease

A new cluster once refused one of 35 logins during a bulk load, and we first suspected this limit. It is 10,000, so it was not that. The error was not kept, but we found one
cause that fits. Storage's acknowledgments renew the writer's lease, so half a second of slow fsyncs lets it lapse, and two other databases were being loaded on the same disk.
A read then waited for the next lease, but a login failed at once with `57P03`. It now waits too, until two seconds after the lease's end. The price is that a writer
which has just been cut off holds a new client for up to a second, until it knows that it is cut off, before libpq can try the next host.
With three of six storage nodes paused for 1.1 s, the old build refused three logins of three, and the new one none.
