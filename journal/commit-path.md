# Where a payment's time goes in the writer

**Decision.** Of eight changes to the writer's commit path we kept two: the allocator keeps freed memory, and the
applier's workers take turns at the undo rings. The rate was bound by each commit's wait for storage, and not by any
one stage.

**Method** (2027-01-01). Each thread's running time, time waiting for a core and context switches, from
`/proc/PID/task/*/schedstat`, and `perf`. Unless it says otherwise a figure is one 3 s run on a quiet
32-core virtual machine, with 10 million riders and a release build without LTO. Like runs differed by
up to a fifth. See also [closing-a-batch.md](closing-a-batch.md) and [busy-rows.md](busy-rows.md).

**The rate is bound by the wait, not by a stage.** 600 clients made 104,000 to 126,000 payments a
second and 2,000 made 149,000 to 195,000. At 600, a commit waited 4 to 5 ms, of which the batch's way
to storage and back was about half and a node's write with its fsync 0.7 ms.

**Processor time**, 2,000 clients: 74 to 84 µs a payment, against a target of 50. The SQL threads had
62 to 70, the applier 8 and the volume's task 3. In a profile of the SQL threads (a busy machine) system
calls were 31%, more than half of it the one `writev`, which over loopback also does the client's
receiving. The seven descents were 19%, and copying, mostly of the interpreter's futures, 6%. Clients
that pipeline deeply brought the total to 58 µs.

| Change | Seen | Kept |
|---|---|---|
| The allocator keeps freed memory (68e2bb4) | The writer's heap in huge pages after a load: 26% by default, 58% with `MIMALLOC_ALLOW_THP=2`, 99% with no purging. It grew from 553 to 676 MB. The gain in time is within the noise: 93 µs against 86 to 92. | Yes. A process now stays as large as it has once been. |
| The applier's lanes take turns at the undo rings (6e4593a) | Before, `Undo::apply` and waits for a mutex were 9% of the applier's samples. Not measured after. | Yes |
| No helper lanes | 155,000/s against 163,000, and 6 µs against 8; but the lone applier then never slept. | Lanes stay |
| Loops that are kept 60% busy, not 35% | At 60,000/s, 7 loops instead of 12, and 90 µs instead of 101. | No: not settled what it does to the tail of look-ups |
| Wake-ups from other threads served first | 126,000/s, against 104,000 and 123,000 without | No |
| One network thread in each process | Nothing | No |
| Short scheduler slices for the threads of the log | With 15 replicas, p99 35 ms against 26 | No |
| A loop naps before it sleeps | Nothing (a busy machine) | No |

**Overload.** A client that waits for each reply cannot overload the server: the excess queues in the
client, where nothing can refuse it. With pipelining connections, the server took an emptied socket to
mean that one had caught up, though hundreds of requests could lie in its buffer. Those now count
(da6f441, not measured alone). And `bench` sent every refused payment again, so its waits grew
whatever the server did; `--give-up` drops them. Offered 400,000 a second over 600 connections, the writer then served
238,000 and refused the rest, with a median wait of 383 ms and a p99 of 594 ms.

**Next.** Fewer system calls for each reply, and overlapping the descents of a statement's rows.
