# A crowd of logins is served in order

**Decision.** Of the logins that can take a step, the oldest goes first, and at most 16 steps of a loop are under way. The time that a login waits for its turn does not count against its 10 s.
The threads of logins have a niceness of 5.

**Problem.** All handshakes advanced together, each with 10 s from its accept. Once the crowd's work passed 10 s, nearly all expired together and came back.

In the trial 9,600 clients log in by TLS and SCRAM to a writer that runs for a quarter of each 20 ms, and retry. The control has only 96 under way at a time.
The builds have the `edit` profile, and the machine's 32 cores were crowded, so compare only within a row. In the last row even that is rough, since the load rose and fell during the control.

| Build | Machine's load | Control: all in after | The crowd: in after 10 s | All in after | Failed attempts, of one client process in six |
|---|---|---|---|---|---|
| Before | 33 at the start | 41 s | 40 | Never: 627 after 60 s | 5,983 |
| Oldest first, the first version below | 78 at the start | 51 s | 2,501 | 40 s | 0 |
| Oldest first, with turns counted | 109 at the end | 29 s | 3,754 | 24 s | 0 |
| The final code, with the niceness below | 261 at the end | Not within 60 s: 7,949 were in | 1,063 | 37 s | 0 |

| Option | Verdict |
|---|---|
| A few hundred permits, each held for a whole login | Not built. A few hundred silent clients would hold them all, and distant ones would lower the rate |
| The same, with a permit lost after some silence | Not built. 10,000 silent clients would still cost seconds |
| A turn for each poll | **Chosen.** A login that waits for its client holds nothing |

- **The first version handed out 16 turns in each pass of the loop,** and did not wait for them to end. With handshakes of 30 ms, 80 of the test's 200 logins still timed out. A long poll makes the watchdog
  give the loop to another thread, which went on handing out turns. Turns are now counted until they end.
- **The node's health check is a login too,** and in order it comes last. It now passes if other logins reached the password while it waited. Otherwise a load balancer would drop a writer that is working through its crowd.
- **A full port** pushes out its oldest logins, which are now the ones being served. So while the queue is behind, newcomers wait in the kernel's backlog instead. With 12,600 clients no login failed, but a cancel waited there too ([W8553](bugs/W8553-a-cancel-waits-behind-a-crowd-that-fills-the-port.md)).
- A cancel request in the clear skips the queue. One over TLS cannot be told from a login, and waits.

## Payments come first
Logins already had loops of their own, but those competed for a core as equals. Here the writer is bound to one core, which other work on the machine shares, and takes 500 payments a second while the same crowd arrives.
The three builds ran side by side on different cores, twice, at loads of 157 and 139. The figures are noisy, and the first table's first three rows were measured without the niceness.

| Build | Payments' median, ms | Their p99, ms | Logged in after 19 s |
|---|---|---|---|
| Before | 19.5 and 4.8 | 138 and 17.7 | 2,231 and all |
| Oldest first | 23 and 5.2 | 140 and 19.5 | 7,117 and all |
| The same, with a niceness of 5 (**chosen**) | 10.2 and 3.8 | 63 and 13.8 | 4,512 and 8,312 |

The order by itself gains payments nothing. The niceness does, and costs logins about a third of their rate where other programs want the core too. It does nothing under a CPU quota, which stops all threads alike.

An ordinary login pays for it only where its core is contended. Here `psycopg` logs in by TLS to two writers in turn.

| Machine | Logins to each | Before: median and slowest, ms | With the queue and the niceness |
|---|---|---|---|
| 32 cores at a load of 82 | 200 | 26 and 204 | 27 and 180 |
| Both writers on one core with 16 busy loops | 40 | 226 and 2,891 | 587 and 6,170 |

The node's health check is such a login, with a limit of 2 s, so a writer that other programs starve fails it sooner than it did.
