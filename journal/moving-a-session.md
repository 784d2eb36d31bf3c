# Moving a session

**A ticket's keys, and the list of sessions that have ended, are one value in the metadata store. A move reads that value anew, and checks only that the session's role is unchanged and may still connect.**

## The problem
In 0.3.0 a move was a login with a ticket in place of a password, signed with a key from the catalog. Testers found that every backup could sign one
([W11101](bugs/W11101-a-restored-copy-signed-productions-tickets.md)), that it outlived `pg_terminate_backend` ([K223](bugs/K223-a-terminated-session-went-on-through-its-gateway.md)),
that it expired by another machine's clock, and that limits on logins ended open sessions. [The first design](gateway.md) had rejected a list of revoked tickets because it would have to be replicated.
The metadata store is replicated already.

## The choices
Only the chosen ones were built. Nothing here was measured for speed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is the secret? | In the metadata store | The catalog's key with the cluster's id: an archive has both, so it stops only unchanged programs. The nodes' TLS key: machines may each have their own, and some clusters have none. The file `password`: a copy may share it, and it changes one machine at a time |
| What of a copy of the disks, which has the store too? | Each node that starts adds a key and signs with that. At a new address of the store it drops all earlier keys | Putting the store's address in the ticket: nodes may spell it differently, and then no session could move |
| How does every node learn of an end? | It reads the store after the ticket has arrived. One read serves all that wait | A row in the volume: a replica can terminate, and cannot write. Asking the last node: it is usually dead. Waiting for the gateway's acknowledgment: the lost link is the very case |
| Which ends are listed? | All, as ranges of serial numbers, so the list grows with the open sessions and not with the ended ones | Only terminations, which I first meant to do: I had counted 16 bytes for each connection of an hour, before I saw that a node can number them in order |
| When does a ticket expire? | With its key, after three periods of half an hour, which any node's steady clock can end | A date: clocks need not agree. Never: the list could not be cut |
| What if the store is down? | A move waits for 10 s, and then the session ends. Logins need no store | Going by the last copy: another node may have recorded a termination since |
| Does a move check `CONNECT`? | Yes, though PostgreSQL leaves an open session alone | No check: a session between nodes is invisible, so revoking and then terminating would miss it |
| Who answers a cancel for a held request? | The gateway, and the next node checks that the session can go on without that request | Ending the connection: a cancel during a switchover would cost it. Sending the request with a mark: the client would wait out the outage. Answering with no check: a cancelled `BEGIN` would let a pipelined transaction commit in pieces |
| Are 0.3.0's tickets taken during an upgrade? | No. Each session ends once, between transactions | Until the wire's version rises: a forged ticket would be exchanged for a good one meanwhile, and outlast the upgrade |
| Does the link's version rise? | No. Messages gain last fields, which are read as zeros where they are missing | Version 2: nodes and gateways would each need both, or an order of upgrading in which some gateway has no node |

## What went wrong
A model that tested this design found seven bugs in it within half an hour, from [W13500](bugs/W13500-a-ghosts-timeout-ended-the-moved-session.md) on. Most came of new state that can be stale, or of a new reason to end a session.

It also showed that I had miscounted the list. A client that hangs up in the middle of a request is never recorded, and leaves a gap too, so the value reached 883 KB in five minutes.
A period now ends early once it has 8,192 ranges. Under such churn the ticket of a session without a node lapses sooner.

## What it costs
- A move waits for one read of the store. While the store is down, a session that loses its node ends, where it used to go on.
- Each database node reads the value once a second, and writes it when it starts, and up to once a second while gateways' sessions are ending.
- A planned move between regions ends gateways' sessions.
- Whoever can read the metadata store, and has a gateway's key, can forge a ticket. A copy of the store is good for that for at most 90 minutes of a running cluster.
