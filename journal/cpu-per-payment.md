# The writer's CPU for a payment, after the correctness work

**Decision.** Connections prefetch their state as they wake, and a loop's CPU time includes the threads
that have lost it. Naps stay. A profile-guided build is offered by `scripts/build-pgo.sh`, and is not the
default. **The target of 50 µs was not reached, and the plain build still needs 3 to 14% more of the
writer's CPU than 68709a9 did.** The profile-guided one needs less than 68709a9.
[A second look](cpu-second-look.md) has later figures and decisions for the build and for naps.

**Problem.** Since 68709a9 the payment path had gained unwinding, checkpoints, a memory budget, a run queue
with a watchdog, run locks and leaf summaries. None had been measured on a new ledger.

**Method.** Release builds, 4 million riders in memory, six storage nodes, one replica, and 600 plain
clients with TLS at a fixed rate. The clusters that are compared ran *at the same time*, for 6 s a run,
and CPU time comes from each thread's `schedstat`. The virtual machine has no hardware counters. It was
very busy with builds (a load average of 45 to 120 on 32 cores), so compare only within a table. At these
low rates a batch has few payments to share its costs, so the totals are above those at 60,000 a second.
Figures are medians.

## What the correctness work cost

With the number of loops free to change, the writers of 68709a9 and 04a3ae6 seemed equal: 74 to 106 µs
against 71 to 100 in five runs. That was misleading, for the reason in the next section. With at most two
loops (`--threads 2`), 8,000 payments a second, and two clusters of each build, six runs:

| µs a payment, in each cluster | Writer | Its loops | All storage nodes | Replica |
|---|---|---|---|---|
| 68709a9 | 93; 91 | 54; 54 | 77; 70 | 5.0; 4.8 |
| 04a3ae6 | 102; 99 | 62; 61 | 66; 67 | 6.7; 6.4 |
| 92c4366, with the changes below | 96; 95 | 58; 57 | 65; 65 | 6.2; 6.3 |

Three later sets of runs put 92c4366 11%, 14% and 5% above 68709a9. The watchdog takes about 1% of a core on
each database node whatever the rate, which matches the replica's difference. The applier takes up to 15%
more. The rest is in the loops and has not been traced. One suspect is that on a crowded machine the
watchdog moves loops to fresh threads, whose caches of compiled statements are empty. A quiet machine
would tell.

## Starved loops looked idle

On the crowded machine, 04a3ae6 made payments wait two to three times as long as 68709a9, and its metrics
showed two loops in use where 68709a9 had eight. The watchdog takes a loop from a thread that is merely
preempted. The kernel records that wait only when it ends, and by then the loop was reading its next
thread's account. The loop now adds up all its threads (`server/src/cpu_time.rs`). Eight runs, with
15,000 payments and 10,000 look-ups a second offered, which no build always kept up with:

| | Payments' p50; p99, ms | Look-ups' p99, ms | Writer, µs a payment |
|---|---|---|---|
| 68709a9 | 558; 854 | 61 | 58 |
| 04a3ae6 | 1,077; 1,937 | 144 | 67 |
| 92c4366 | 288; 562 | 35 | 72 |

So under heavy crowding the writer spends CPU on more loops, and gets a shorter tail for it. The other
option was to leave preempted threads their loops. With the watchdog switched off, at 6,000 a second,
the loops took 65 µs instead of 73, and p99 was 295 ms instead of 272; without naps, 375 instead of 226.

## Cold connections

The profile is flat, but its hottest instructions were mostly the first touch of something that a connection
owns: its session, its lock owner, its portal, its TLS state. These are some thirty allocations, each found
through another. A connection now notes their addresses and prefetches them together
(`server/src/prefetch.rs`). Each change was switched by an environment variable in one binary, with two loops.

| Change | The loops' µs a payment | Kept |
|---|---|---|
| Prefetching | 64.4, 62.7 and 63.4 became 61.3, 59.4 and 61.0. In five more runs the mean of 66.9 became 64.2. | Yes |
| Also `send` for `writev`, and the view's reference counts by thread instead of by client | A mean of 63.1, which is within the noise. `vfs_writev` had been 1% of the loops' samples. Two loops hardly contend for a count, and more were not tried. | Yes |
| Also prefetching a transaction's new write buffers | A mean of 63.7 | No |
| Each request's future on the heap, where the last one left memory warm | 63.0, 61.3 and 61.5, against 61.3, 59.4 and 61.0. The future is only 2 KB. | No |

The prefetches themselves stall, which takes back part of the gain. They cannot reach the buffers and keys
that are private to rustls, or tokio's record of the socket.

## Naps, measured again

At 15,000 payments and 15,000 look-ups a second, payments' p99 was lower with naps in 11 of 14 pairs of
runs. The medians were 270 against 518 ms, and 104 against 187 after the two clusters had swapped roles.
Look-ups' p99 did not gain (118 against 48, then 21 against 21), and neither did CPU time (72 against 72 µs,
then 80 against 75). At 6,000 a second naps won only 5 of 14 pairs. They stay for the first result, which
is thin evidence from a machine far more crowded than they were designed for.

## The build

| Six runs, two loops, 8,000 a second; µs a payment | Writer | Its loops | All storage nodes | Replica |
|---|---|---|---|---|
| 68709a9 | 117 | 60 | 106 | 5.6 |
| 92c4366 | 133 | 67 | 110 | 7.2 |
| The same, by `scripts/build-pgo.sh` | 111 | 53 | 98 | 6.2 |

The script trains on payments, look-ups and `pgbench`. To see what a profile costs the workloads that it
lacks, an earlier build was trained on payments and look-ups alone. It took 10 to 14% off the writer there.
For `pgbench` it needed 930 ms of CPU against 1,060; for a large `GROUP BY`, 180 against 160; and for a join
with a window and a sort, 540 against 510 (medians of three). So unseen analytic queries may lose about a tenth.

It is not the default because it needs a second build, a running cluster and a matching `llvm-profdata`:
nine and a half minutes here. No profile is kept in the repository, where it would go stale.

Fat LTO with one codegen unit had not finished building after 11 minutes, when a plain build from nothing
took 7, so it was dropped unmeasured. io_uring was not tried ([until later](round-trips.md#io_uring)): a request already costs one read and one write,
and the kernel's samples were in TCP and in wake-ups rather than in entering it.
