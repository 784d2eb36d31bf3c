# The main job on a machine that is short of cores

**Decision.** On a machine that is short of cores we do less work with fewer wake-ups: fewer and busier event loops,
prefetched keys, and records that replicas apply lazily. Pinning threads and changing their priorities did not help,
and were not kept.

**Problem.** Ten minutes of the main job at 23f38ff had a p99 of 78 ms on a rented 32-core machine,
and 15 s of the same on a faster one had 7.4. The difference was 25 busy cores against 21. Each thread's
running time, wait for a core and context switches come from `/proc/PID/task/*/schedstat`:

| Cores: running; waiting | 21 busy | 25 busy |
|---|---|---|
| Load generator | 6.2; 2.3 | 6.3; 6.2 |
| Replicas' loops | 4.7; 1.5 | 5.1; 6.0 |
| Replicas following the log | 2.5; 0.3 | 2.2; 0.9, and 0.8 more for misses |
| Writer's loops | 4.1; 1.0, on 11 threads | 5.5; 5.2, on 16 |

Seven to ten cores stayed idle however many threads were waiting. A payment is handed from thread to
thread a dozen times, so its tail is a dozen such waits. The cure is less work and fewer wake-ups.

**How it was measured.** Settings were switched within one running cluster, 3 to 5 s each. On the rented
machines the host withheld up to six cores for seconds at a time, which moves a p99 tenfold; so CPU
time is the firmer figure. *Hard* is 80,000 payments and 130,000 look-ups a second, 15 replicas.

| Change | Seen | Kept |
|---|---|---|
| Loops are kept 50% busy, not 35%, and judged by running time. Waiting for a core had counted as work, and so brought more threads. | Writer's loops at 60,000/s: 4.1 cores on 11 threads, 3.6 on 8 | Yes |
| A loop that waits for cores naps up to 0.6 ms between wake-ups (`server/src/naps.rs`) | With the row above, the waits of replicas' loops, the writer's and the generator's fell from 1.5, 1.0 and 2.3 cores to 0.6, 0.3 and 1.2. Look-ups' p50 rose from 0.23 to 0.56 ms. Hard, rented, look-up p99: 7.4, 9.4, 8.6 with; 14.1, 8.9, 7.5 without. So the gain shows only on the quieter machine. | Yes, while cores are short, and never with a transaction open |
| The load generator has a thread for each 22,000 calls a second, not 16 threads | Hard: 5.7 cores and 6.2 waiting; 5.0 and 2.3. This is no gain of the database's. | Yes |
| [Records wait on replicas](fifteen-replicas.md) | Hard: 3.0 cores; 2.2 | Yes |
| [A call's keys are found side by side](prefetching-keys.md) | Up to a tenth of the writer's loops | Yes |
| Each loop pinned to a core | 15 to 30% less time in the loops, since 45% of wake-ups had been on another core. But hard, look-up p99 was 98 ms against 15: a pinned loop cannot leave a busy core. | No |
| Short time slices, or a higher priority, for the threads of the log | The journals' waits halved. Commits gained 0.3 ms, and look-up p99 doubled. | No |
| `SCHED_IDLE` for merging | Nothing | No |
| No helper lanes in the applier | 600 clients: 95,000 to 99,000/s against 102,000 to 103,000 | Lanes stay |
| The program's code in huge pages (5adaad8, removed in 25e1e58) | Writer's loops 3.43 cores against 3.56 once; 4.59 against 4.34 and 4.61 in other runs | No |

**Wrong guesses.**
- That a look-up is slow because its thread wakes for it alone. With ten to a wake-up it still took
  33 µs, against 14 in a loop that has a core to itself. Its connection's state is cold, and half is the kernel's.
- That the three slow windows of the first long run came from storage. The next run's one slow window
  was also the one in which the host withheld most.
- That naps do nothing ([commit-path.md](commit-path.md)). That trial had no idle core to wake.

**Not tried then:** [profile-guided builds](cpu-per-payment.md), which suit so flat a profile but need a profile kept in step
with the code.

**Outcome.** Ten minutes had a p99 of 11.9 ms on the faster machine and 21.9 on a rented one
([all the runs](measurements-new-ledger.md)). One more lesson came from the bad runs: 1,000 connections that
each wait for their reply cannot carry 60,000 a second once a payment takes over 16 ms, so a slow spell
becomes a backlog in the client. On a host that withheld cores, p99 was 107 to 725 ms with 1,000 and 33
to 61 with 2,500.
