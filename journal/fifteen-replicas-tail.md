# Why payments got slower beside fifteen replicas

**Decision.** A node maps its next memory a huge page at a time. A round of echoes waits up to 1 ms to serve a third as many reads as there are busy replicas. A crowded replica's only loop wakes once for each answer.

**In a build with switches, payments' p99 fell from 16.9 to 12.0 ms, and the look-ups' from 20.7 to 12.0.** Those are medians of three runs, whose rounds waited for half of the replicas.
The combination that was kept was not measured. **The target of 5 ms is missed,** and so is the 7.3 that payments had while half of the look-ups went unserved.

## Method
[The last comparison](speed-after-shared-rounds.md) could not explain a rise from 10.6 to 14.2 ms. Commits d77bf6df and 440a41ca have designs behind switches, and `scripts/race/rig.py`.
Each ran as a release build on a quiet 32-core machine, with 10 million riders, 60,000 payments and 100,000 look-ups a second. Every run's payments agreed with those acknowledged.
Within a cluster, settings took four or five random turns of a second, and a figure is the median of their p99s. **Differences of 2 ms are within the noise there.**

## The machine is out of cores
The writer ran for 7.8 cores, storage for 3.2, the replicas for 8.8 and the generator for 4.3. Their threads waited for 13 more, though seven were idle, [as at the peak](ceiling-of-the-peak.md).
No stage of a commit stood out: six had a p99 of 3 to 4 ms each. So any further wake-up or burst shows in the tail, and two recent changes had added some.

- **Mapping memory ahead.** Replicas grow in step, and pass the 512 MB at which it begins during this run. Each then maps 32 to 60 MB without a pause.
- **Quicker rounds** became more rounds: 3,000 a second, each of twelve messages.

| Memory is mapped; a new cluster for each figure | Payments' p99, ms | Look-ups' |
|---|---|---|
| At once | 17.7; 14.1 | 14.2; 12.5 |
| Not ahead | 15.1 | 10.4 |
| **In steps, at the pace of growth** | 13.4; 11.8 | 9.4; 9.4 |
| That, from the start and on storage too, for 60 MB more in each node | 11.9 | 8.5 |

## Each change
| The first machine, with memory mapped in steps | Payments' p99, ms | Look-ups' | Rounds a second |
|---|---|---|---|
| Nothing else | 13.6 | 8.6 | 3,245 |
| A round each 0.6 ms | 10.6 | 13.3 | 1,397 |
| A round each 1.2 ms | 8.9 | 21.8 | 774 |
| A round after 1 ms, or eight questions | 10.0 | 8.2 | 1,312 |
| The `urgent` thread never stays awake | 15.6 | 10.2 | 2,802 |
| Five echoes in a round | 10.9 | 8.1 | 2,884 |

| The second machine | Payments' p99, ms | Look-ups' | Replicas' cores: running; waiting |
|---|---|---|---|
| All the switches, with rounds that wait for half | 12.0 | 12.7 | 8.5; 3.5 |
| Rounds do not wait | 13.6 | 8.4 | 8.6; 3.6 |
| **They wait for a third** | 9.7 | 7.7 | 8.6; 3.5 |
| They wait for 70% | 10.6 | 10.9 | 8.6; 3.4 |
| Loops nap as before | 13.2 | 13.6 | 8.8; 4.2 |
| Without prefetching a session after its wait, **which was dropped** | 11.2 | 11.0 | 8.5; 3.4 |
| Without the patient watchdog, **which was dropped** | 10.6 | 11.1 | 8.6; 3.4 |
| Watchdogs tick each 20 ms | 9.3 | 7.9 | 8.3; 2.8 |

| Whole runs of 10 s there, in turn | All the switches | None |
|---|---|---|
| Payments' p99, ms | 15.7; 12.0; 11.5 | 16.9; 18.2; 15.4 |
| Look-ups' | **170**; 12.0; 11.5 | **133**; 20.6; 20.7 |
| Cores withheld | 0.4; 0.1; 0.2 | 0.4; 0.2; 0.2 |

With two replicas nothing changed. A lone reader on the writer also waits for a gathering round while many replicas are busy, and that price was not measured.
The first machine's first race is left out, since its look-ups were a second behind in every setting.

## What gained nothing that showed
**A watchdog that spares preempted threads.** It read the thread's CPU clock and state, and handed a loop over only if the thread had computed for 1 ms or was blocked. Most slow polls had indeed only been preempted.
But at 140,000 plain payments a second the p99 was 11.5 ms against 13.2 over five seconds each, and then 13.2 against 13.5 over sixteen. So [the earlier gain](stuck-event-loops.md) did not return.

Nor did shorter batches, no naps on the writer, sending all or no answers from the feed's thread, or reading the feed on the `urgent` thread.

## What is left
- The replicas' watchdogs wake 7,000 times a second. Slower ticks seem to gain, but would let one statement hold up its neighbours for longer.
- One `net` thread in each storage node gave 9.9 and 7.7 ms in one whole run, and one in each database node 10.5 and 8.6. Neither was tried where those threads are the limit.
