# Gathering plain clients' calls

**Decision.** A lane gathers calls for up to 1.5 ms, or a sixteenth of its clients' turnaround, and its loop reads no socket meanwhile. Lanes open once eight calls come in that time.
A loop with far more than its share of the calls has other loops run its groups. A loop prefetches the next connection's state while it runs the last one.

**Two aims are missed.** A call over a gateway's link costs the writer 8.5 µs beside its group, and the aim was 3. Nothing here made [one idle client](#one-idle-client) faster.

## The problem
A cold group had about eight calls, and a loop woke for nearly every request. A gateway's link and all its sessions were on one loop, and a writer of eight cores had only four loops.

## Method
Four cores of a virtual machine ran the whole cluster and its clients, while builds and other benchmarks loaded its other 28. Builds were incremental, at `opt-level` 2, and files were in memory.
*New* is a ledger of 50,000 riders with rising keys, and 800 plain clients that offer 20,000 payments a second. *Aged* has 0.5 GB with random keys, and 600 clients. Each figure is one run of 4 s.
**Like runs differed by up to a fifth, so only counts and shares of one profile are firm.** On four cores the loops always waited for a core, so the old build already napped for 0.6 ms, which it does not on a roomy machine.

## The floor
These are µs of the loops for one payment on the new ledger, from profiles, without the group's own work.

| | Plain, before the prefetching | Plain, after | Through a gateway, before | After |
|---|---|---|---|---|
| The kernel's send, which on loopback also does the client's receiving | 10.4 | 9.1 | 0.3 | 0.3 |
| The kernel's receive, epoll and sleeping | About 4 | About 4 | 1.3 | 1.6 |
| The connection's task, with TLS or the link | 12.4 | 9.8 | 11.1 | 8.5 |
| *The group, which did not change, and so shows the noise* | *23.6* | *21.9* | *20.5* | *20.2* |

TLS is about 4 µs of a plain client's task. One send, one receive and TLS come to about 15 µs, and batching system calls would save little of that, since entering the kernel is a small part of it.
The rest of the task is not computing. It is some fifty scattered waits for memory, as each connection runs twice for a call and has left the caches each time.

## Each change
| Change | Before | After |
|---|---|---|
| Opening by the longer gathering. Aged, through a gateway, with 12,000 offered | **6,844 a second,** none grouped, 217 µs of the writer | **13,276** while clearing its backlog, 101 µs |
| Gathering for 1.5 ms, with naps. New: calls in a group; the loops' µs; their turns on a core for a call | 13.9; 52.3; 0.13 | 24.8; 46.3; 0.10 |
| Naps alone, with a gathering of 0.5 ms | The same | 11.8; 48.9; 0.16, so nothing shows here |
| Prefetching from the loop | | 2.6 µs less through a gateway, and about 2 for plain clients |
| Sharing a loop's groups; six loops for eight cores | | Not timed: four cores cannot show it. With one link and two loops half of the groups were shared, and with plain clients 0.6% |
| Sixteen idle runners, not four; waking durable replies' connections first | | Not timed alone |

On the aged ledger, with one loop and 9,000 a second, two rounds gave these. The last column's first run was clearing a backlog.

| Longest gathering, ms | 0.5 | 1.5 | 2.5 |
|---|---|---|---|
| Calls in a group | 10; 15 | 18; 20 | 46; 29 |
| The loop's µs | 65; 67 | 54; 57 | 55; 64 |

So 1.5 ms has most of the gain. Its price is 0.5 ms more for the median call, and a millisecond for the last in a gathering.

Flat out on the new ledger nothing shows, in two rounds each. Pipelining clients made 57,000 and 53,000 a second before, and 53,000 and 62,000 after. Plain ones made 30,000 and 36,000, and then 30,000 and 32,000.

**The trap.** Lanes used to open at 16,000 calls a second, or when all loops were 70% busy. A writer that is cold, or short of cores for its other threads, can fall behind with neither.
It then runs every call by itself, with its own probes and messages, and so stays slow. We met this by chance, in a profile that had no group in it. Lanes now open from 5,300 a second, for 128 clients or more.
The price is that such a load waits 0.75 ms more on average, even on a writer that has cores to spare.

At full size on a quiet machine, together with the round's other work (915f4421), groups had 16 calls at 60,000 a second, and the loops still took about 60 µs. A writer of eight cores made 128,000 through a gateway, and one client made 866.
Those were one run each. A gathering of 2.5 ms might save 5 µs more, for a millisecond of the p99. It was not tried there.

## Options that were not built
- **A second epoll set for connections that group,** which the loop reads only once in a gathering. Others would then never be delayed. But a pool's connections alternate between calls and other statements, and each change would cost two system calls.
  Instead a loop stays attentive for 8 ms after any request outside a group. So a load with many of those gets no naps, and is as it was.
- **Spreading a link's sessions over the loops.** Every request and reply would cross threads, and take the link's lock there. A group crosses once for all its calls.
- **A path from the link to the lane and back, without the connection's task.** That is what 3 µs would take. It would be a second way for a reply to leave, beside the outbox, and a second keeper of the session's state and notes. We judged 5 µs not worth that.
- **One gathering for the whole node.** At 60,000 a second it would make groups of 45 in half the wait. From the table above a group's fixed cost is about 200 µs, so that might save 7 µs, less what crossing threads costs.
- **Running groups only when no short task is ready.** A call passes through its loop's queue about nine times, and may be behind a group each time. But a group that has been given the turn to commit must not wait, and the loop cannot tell which has.
- **Deleting a controller.** `Load` and the connection's pause remain. The pause keeps a pipeline whose every call leaves from rehearsing its whole batch for each call, which no rest of a statement prevents while other connections use it well.
  The gateway's own gathering saves packets, and has a documented flag.

**Wrong guess: that prefetching was already done.** It was, but the list of addresses lay behind five waits for memory in a row. The prefetches themselves had an eighth of that function's samples, and reaching the list had three times as many.

## One idle client
The first baseline, af5ceec, took turns with the build before these changes, for 2 s each. These are the second to fourth rounds.

| | af5ceec | Now |
|---|---|---|
| Payments a second | 1,494; 1,686; 1,531 | 923; 882; 1,088 |
| µs of the event loop | 136; 124; 137 | 283; 286; 248 |
| The applier | 51; 49; 51 | 103; 106; 90 |
| The leader | 198; 190; 208 | 265; 282; 243 |
| Six storage nodes' journals and networks | 537; 458; 495 | 759; 814; 656 |

**No wait and no hand-off was added. Every stage takes 1.3 to 2 times as long, and no function accounts for a tenth of that.** The baseline's build was not incremental, which flatters it a little, but the release 0.3.0 was as far behind.
A call whose SQL takes some 25 µs under load takes 150 here. Each of its five threads has slept, and runs its code from cold caches, so we infer that the time follows the amount of code on the path, which has grown at every stage.

| Trial | Seen |
|---|---|
| The program's code in huge pages | Nothing: 1,060; 775; 687; 584 a second, against 1,121; 779; 899; 637 |
| Idle-priority programs that keep the cores from halting | 1,406 and 1,549, against 886 and 980. The baseline rose as much, from 1,650 to 2,500 |
| The loop stays awake for 1.5 ms after a quick client's request | 798; 888; 931; 965; 856, against 879; 939; 774; 575; 747, for 450 µs more CPU. Not kept: the gain is within the noise |

What would get it back is fewer threads on a lone commit's path: whoever wakes the idle applier or leader could run it instead. Their timers belong to their threads, so that is a change to the runtime, and it was not tried.

## Look-ups on replicas
They are no cheaper: 41 and 42 µs of the loops, before and after. The kernel has 13 of that, SQL 12, TLS 4, and the wait for the writer's word 4. One task for each loop could wait for that word, which might save 3.
