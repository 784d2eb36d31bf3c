# Trying the doors, and the guide, from outside

**Problem.** Every limit was in place and every test passed, but nobody had attacked the limits
themselves, run the units under systemd, or evaluated the alert rules.

## A limit on strangers was a way to shut the door
One address opened idle connections to the writer's ports, and another then tried to get in.

| Port | Held open | With a plain limit | With a lobby |
|---|---|---|---|
| SQL | 3,000; then 12,000 | A login took 9.8 s | 0.08 s |
| Node | 3,000 | `status` said that there was no writer | HEALTHY |
| HTTP | 1,000 | `/writer` failed, so a load balancer would drop the writer | 200 |

**Options.** A limit for each address shuts out a pool's own host after a failover, when all its
connections log in at once. Dropping the oldest of all lets a fast stranger push out slow, honest
logins. Neither was built. **Chosen:** a newcomer always gets in, and a full lobby drops the oldest
connection of the address that has the most (`host/src/real/lobby.rs`). It does not help against
thousands of addresses, nor against a stranger who spends our processor on handshakes.

## Errors quoted rows
Over 120 statements that overstep a role's rights were run here and on PostgreSQL 15. One leaked data: a
role that could update a table but not read it got any row back, as the detail of `SET id = NULL`.
Details now need `SELECT`, and so does naming a conflict target.

## What the rehearsal found
`scripts/rehearse.sh` runs the guide's own commands. The units worked unchanged. The rest did not:

- The guide did not say how to scrape nodes whose addresses are not in the certificate.
- No rule fired for a dead node, or for a dead etcd, which goes unnoticed until a failover needs it.
- `ZoneLost` cleared when the writer died too, because only a writer counts copies.

Reading it again found two more. A renewed certificate forgot etcd's addresses unless they were given
again. And the recipe for a leak left the leaked password in force.

## Metadata lost during a repair could never be rebuilt
One rehearsal in three failed at `rebuild-metadata`, and had not kept the reason. The likely one was
then shown on purpose: lose the store during a drain, and the rebuild refused for good, because any
newcomer made it refuse. A newcomer may indeed have been seated unheard, and counted for commits. But
if four of the six old voters hold all that it holds, those commits are on four of them anyway. So the
rebuild now checks that, and drops the newcomer. It still refuses if a newcomer is ahead, or if seven
segments say that they vote.
