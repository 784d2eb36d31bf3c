# Running many calls as one

**Decision.** Under load each event loop runs its connections' short calls as a *group*: their keys are sorted and found together, the calls run
one after another against a private table of rows, each row is locked once, and the group is one ordinary commit (R28). A call that meets anything
unusual leaves, and runs as it always has. This entry is about the engine's and the server's parts.

**The targets for the writer's CPU were missed when last measured:** 31 µs for a pipelined payment against 15, and 74 for a plain one at 60,000 a second against 45.
The present code has not been timed on a quiet machine.

## The problem
Two rounds of tuning had left a payment at about 40 µs of the writer, with a flat profile. These are µs of the event loops, from `perf` on 16 quiet cores, for
the release build before groups and for a prototype of them.

| Mechanism | Pipelined | Plain at 60,000 a second | Pipelined, in the prototype's groups |
|---|---|---|---|
| Descents and page search | 8.0 | 8.7 | 3.4, and 0.7 to sort |
| The engine's transaction | 5.1 | 6.3 | Next to none |
| Executor, expressions, PL/pgSQL | 9.2 | 14.0 | 1.4 |
| Session and protocol | 3.5 | 11.7 | 0.8 |
| Locks, overlay, spinning | 2.2 | 2.2 | 1.4 |
| Kernel, TLS, event loop, allocator | 3.6 | 25.0 | 1.5 |
| **All** | **32** | **68** | **9** |

So the SQL itself takes 1.4 µs, and the rest is paid for each statement and each call. The floor is memory: a payment touches seven rows, and so some tens of cache
lines that are in no cache, at 7 to 12 ns each if many are in flight and 140 ns if not. Only many calls together can keep many in flight.

The prototype took the writer from 37 µs to 17 flat out, and the rate from 247,000 to 382,000 a second. It waited for locks and pages, answered outside the outbox,
and knew nothing of cancels, failovers, DDL, deletions or the change log.

## The options
| Question | Chosen | Rejected | Why |
|---|---|---|---|
| Where do groups run? | As a task on each event loop | On threads of their own, as in the prototype | A call's bytes stay on one core, and no wake-up crosses threads. The balancer already chooses how many loops the load needs, and the watchdog already guards them. The price is smaller groups at a moderate rate. The two were not raced |
| How is a connection's order kept? | One batch out at a time, whose requests stay in the input until answered | A queue of calls in one fixed lane | A call that leaves needs no putting back, a lane keeps no state about a connection, and a connection may change loops |
| How does a reply wait for storage? | In the outbox, like any other | In the lane, which then hands over bytes that may leave | R2 and 08007 stay in one file. To spare a plain client's connection a wake-up, the lane only delays *waking* it |
| When is a row locked? | After the calls have run, with a check of the later commits | Before they run | The turn is then short. A group whose calls would always run again, as with a running balance, takes its turn first |
| What of a row that is read and not locked? | It is checked again under the lock on the order | Checked once, which READ COMMITTED seems to allow | A later call sees the earlier calls' writes. If it missed a commit that is ordered before them, it would show a state that no snapshot has (R12) |
| What of a cold row? | The warm calls commit, and the same group goes on with the rest after one fetch | Putting the calls in a later group | A probe's proof of absence is tied to its snapshot, which the group still has. And a page cannot be evicted again before its use |
| What ends a gathering? | The first call that arrives after it is due | A tick; a nap of the loop | Tokio's timers are a millisecond coarse, and a nap delays the loop's other clients. An idle lane does nothing |

## What it gains
Six storage nodes and a replica, 2 million riders, TLS, data in memory-backed files, runs of 4 s, a `quick` build on a crowded machine. One cluster ran both, switched by `ledgerline.group_calls`, at a load average of 60.

| Load | Writer's µs, off | Grouped | Of which the loops, off | Grouped | Calls in a group |
|---|---|---|---|---|---|
| 400 connections of 16, flat out | 100 | 33 to 37 | 85 | 22 to 26 | 89 to 103 |
| 600 plain clients, who reached 21,000 to 26,000 a second either way | 155 | 89 | 130 | 64 | 16 to 20 |

The pipelined rate was 46,000 a second without groups and 138,000 to 238,000 with them. Those runs came before the three changes below, whose gains were not measured one by one.

One trial had a quiet 32-core EPYC and release builds, with 2 million riders and six storage nodes. It too came before those changes, and before the turn was shortened.

| Load | Before groups | Grouped |
|---|---|---|
| 256 connections of 32, flat out | 366,000 to 367,000 a second, at 52 µs of the writer | 340,000 to 400,000, at 31 to 34 µs |
| 2,500 plain clients | Fell behind at 180,000 a second | Held 200,000 with a p99 of 17 to 22 ms, at 65 µs |
| Plain clients at 60,000 a second | 105 µs | 74 µs |
| One client | | Unchanged |

**So the peak did not rise there, and both targets were missed.** Only 18 cores were busy, and no thread was saturated. The ceiling is the applier's rounds or the groups' turn, and [a later trial](grouped-calls-on-32-cores.md) found that it is the turn.

## What went wrong
- **One holder of a busy row could have ended all grouping.** At first a locked row was simply refused. Every call on a fee account would then leave and queue for its lock, that queue
  would make the next group leave too, and above the ordinary path's capacity it would never drain. Now calls that share a locked row are parked, and try again after 1, 2, 4 and 8 ms.
  A group takes no place in the lock's queue, where groups would form a convoy of their own. This was found by argument, and only an engine test shows the remedy.
- **A slow node never grouped.** Lanes opened at 16,000 requests a second. A starved writer served 4,300, with 600 clients waiting, and so stayed shut. Saturation now opens them too.
- **Descents that met a page which was being split each made their own copy of it** as of the snapshot, which was about 4% of the loops' time. All the keys of a page now share one.
- **A deadlock of latches.** A descent reports its rows under its latches, and the report asked the cache to keep the leaf, which takes a latch. It needed a cache that evicts and
  several threads, so the simulator passed, and `groups_and_transactions_on_many_threads_lose_no_update` hung.
- **Groups made a replica slower.** Its lane waited for the writer's word before each group, and so served 128 calls for each round trip. Where that was slow, 16 pipelined connections
  got 13,000 look-ups a second, and 29,000 without groups. Groups now wait side by side, and not at all if their bytes arrived before the last word. In an unoptimised build they then made 22,000 against 16,000.
- **Counts of commits meant two things.** Commits in flight, and the pacing of bulk loads, counted a group as one. They now count its calls.

## How it is tested
The simulator runs payments, look-ups and captured changes in groups, beside ordinary ones (`sim/src/workload/groups.rs`).

| Planted bug | Caught by | Seeds run until it had failed twice or more |
|---|---|---|
| A stale read is not noticed | `RepliesStayTrue`, `WholeTransactions` | 13 |
| A reply before durability | `Freshness` | 11 |
| A repaired row keeps its old sum in the change log | `ChangesReplay` | 142 |
| A read-only group takes a page that is newer than its snapshot | `WholeTransactions` | 28. It passed 600 until the workload paused after taking its snapshot |

## What still stands in the way
- **The turn.** Locking, checking, repairing and ordering are serial, and took about a tenth of the loops' time. A group that finds the turn taken now locks and checks its new keys
  meanwhile, which are four of a payment's seven rows. One waiter spins for the turn, since waking a thread would leave it idle for a good part of its length.
  `ledgerline_engine_group_turn_seconds_sum` shows how much of each second it is taken. A holder that loses its core still holds up every lane. Groups could take no locks at all, if ordinary transactions
  looked for a group's rows after each grant, as they do for runs.
- **Long groups.** A group of 128 costly calls outlasts the watchdog's 2 to 4 ms, and its loop then changes threads. Groups are not sized by their time.
- **Plain clients.** A third of their time in the loops is the kernel's, and groups do nothing about that.
- **Increments.** A group does not join a row's escrow. While ordinary transactions keep incrementing a commutative row, its calls wait 15 ms and leave, and their statement then rests.
- **Ranges** are not read in a group, so a look-up of a rider's last rides runs by itself.
