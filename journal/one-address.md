# One address for the writer

**Decision.** We ship files for HAProxy and PgBouncer, and no gateway of our own. HAProxy retries no connection, and closes those of a silent replica.

**Problem.** A killed writer is replaced in 0.1 s, but a client behind HAProxy waited 3 s, and one behind PgBouncer 15 s. A reader on a paused node waited until it woke, which `one-address` showed on its first pause.

## The next commit
`checks/promises/time_addresses.py` ran a release build of 5b65294a, with HAProxy 2.6.12 and PgBouncer 1.18.0, TLS, etcd and six storage nodes, in network namespaces of one machine.
The load was a few hundred commits a second, and other work kept the 32 cores at a load average of 30 to 125. Each cell is the median of five faults, in seconds until a client with no timeout commits on the successor.

| Path | Kill | Pause | Cut off | Switchover |
|---|---|---|---|---|
| Already connected to the successor, in the six runs | 0.07 to 0.10 | 1.22 to 1.29 | 1.27 to 1.33 | 0.14 to 0.18 |
| HAProxy, as it was | 3.04 | 1.45 | 1.59 | 0.40 |
| With checks 100 ms apart, 20 ms after a failure, and timeouts of 300 ms | 0.98 | 1.30 | 1.37 | 0.28 |
| With checks 350 ms apart, 20 ms after a failure and 100 ms while down, and no `timeout check` | 3.05 | 1.33 | 1.34 | 0.23 |
| As it was, with `retries 0` | 0.30 | 1.48 | 1.71 | 0.40 |
| With `downinter 100ms` too | 0.20 | 1.38 | 1.66 | 0.27 |
| **As shipped:** that only for `/writer` | **0.19** | **1.35** | **1.70** | **0.25** |
| Its slowest of five | 0.25 | 1.49 | 1.72 | 0.32 |
| PgBouncer with its default `server_login_retry`, before the old HAProxy | 15.20 | 1.53, at worst 16.56 | 1.60 | 0.86, at worst 15.22 |
| **Both as shipped** | **0.75** | **1.36** | **1.71** | **0.83** |

We guessed that the checks were too slow. But the three seconds were three retries of one connection, each to the same dead node after `timeout connect`.
Quicker checks gain up to 0.3 s more on a silent writer. They would also close every connection after 40 ms of refusals, so we left them.
Asking the other nodes more often cannot close anything. It costs twelve more checks a second for each HAProxy, on top of 24.
The writers here were never punctual for a minute, which would [shorten the failover itself](quick-failover.md), but not HAProxy's checks.

## With 5,000 idle clients
Each connects again as soon as it is closed. The cells are the median and range of three faults, in seconds, at a load average of 55 to 150.

| They connect to | Fault | Next commit by that path | All are back | Their logins |
|---|---|---|---|---|
| HAProxy | Kill | 0.25 (0.16 to 0.33) | 16.3 (14.0 to 16.4) | 5,000 |
| HAProxy | Switchover | 0.28 (0.24 to 0.35) | 16.2 (8.1 to 19.0) | 5,000 |
| PgBouncer | Kill | 0.57 (0.48 to 0.65) | None was closed | 0 |
| PgBouncer | Switchover | 0.25 (0.24 to 0.75) | None was closed | 0 |

A busy client may well have got in ahead of the crowd, and one that comes later queues with it. The clients' own TLS and SCRAM ran on the same busy cores, so 16 s is no figure for the server alone.

## A gateway of our own
It was not built, so there was no race. It would carry many clients over few links and keep idle ones open, which PgBouncer does. It could save at most the 0.1 to 0.7 s between the first and last rows,
and might keep a session's state. It would also be a second implementation of the protocol on the commit path.

Not measured: 10,000 clients, p99 at peak load through either proxy, and how much one PgBouncer, which has one thread, can carry.
