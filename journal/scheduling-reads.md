# Scheduling page reads

**Decision.** One state machine schedules all of a database node's page reads. A storage node has at most 64
outstanding, the rest wait in order on the database node, and hedges have a budget of 4% of reads (782f1f2). Under
load one thread sends the requests and takes the answers, in rounds of up to 250 µs (f1146bf).

**Problem.** Each read had a task, a channel and a timer, and went to a further copy whenever it was late. Once storage
had to read its disks, every read was late. With 1,000 clients each miss was asked for 16 times, and throughput fell to
an eighth of what 128 clients got. A miss also cost the writer 45 to 107 µs of CPU.

## Overload
A budget alone would break another promise: when a node pauses, all its reads are late at once, and none may wait for
long. So the scheduler tells two cases apart. A node that is answering other reads is *slow*, and hedges past it stop at
a reserve. A node that has answered nothing for three usual answer times is *silent*. Its reads may use the reserve, and
it gets one read at a time until it answers. An overloaded node is never silent, because it keeps answering.

A group's reads go to one copy in the reader's zone, since storage caches and merges for the groups that it is read for.
They spilled to the other near copy when that had 12 fewer outstanding, and to other zones at 40 fewer. These numbers and the
bound of 64 came from arithmetic on round trips, and the first two [have since been changed](spilling-reads.md). A window that adapts, as TCP's does, was not built.

One run on a quiet 32-core machine, with the UUID variant of the aged ledger (20,000 riders with 600 rides), caches of
24 MB and direct reads:

| Clients | 256 | 512 | 2,048 |
|---|---|---|---|
| Payments a second | 34,304 | 40,822 | 29,983 |

Under 0.5% of the reads in the last of those were hedged. It kept 73% of the peak, **which misses the target of 90%**.
Reads no longer multiply, but the misses of a payment rose to 1.44, from 1.07 at 40,000 a second with 1,000 clients.
The leaves of 2,048 open transactions would take 16 MB of that cache, beside its inner pages. The benchmark's cache is six
times as large, and was not measured.

## The CPU of a miss
Reads first lost their tasks and timers, and requests were sent in batches. The profile then showed switches between
threads as the largest item, ahead of unpacking. Each answer woke a network thread, which woke a connection's loop.

So the sending thread now polls the busy links, and `SO_RCVLOWAT` keeps the kernel from waking their tasks. Both ways were
measured in one release build on the quiet machine, with TLS and 128 clients that each read one entry of a random rider
(40,000 riders with 600 rides, a cache of 30 MB). Where there are two figures there were two runs.

| At 40,000 statements a second | Writer's CPU a statement, µs | Of that, network and sending threads | Misses a statement |
|---|---|---|---|
| All cached | 54.4 | under 1 | 0 |
| Answers wake the network threads | 89.4; 89.7 | 28.8; 29.2 | 0.91; 0.94 |
| **Answers are polled** | 69.7; 64.6 | 19.3; 17.8 | 0.90; 0.94 |

A miss thus adds 11 to 17 µs to the whole process, against 38 to 39 without polling. The threads that handle it take 19 to
21 µs, and the connections' loops gain some back, probably because they are woken for several pages at once. The larger figure
is the fair one, and **it misses the target of 15 µs**. What is left is mostly unpacking, copying, decrypting and checking.

**What polling costs.** A read took 0.2 ms longer, and flat out those clients made 46,628 misses a second against 53,990. The
one thread was 80% busy, and the network threads helped only once 96 KB were waiting on a link. That mark has since been
lowered to 32 KB. On a busy machine this moved about a quarter of the thread's work to them; it was not measured on a quiet one.

A link is polled only while it owes four answers or more. A fleet of many nodes will seldom reach that, and pays for the
wake-ups as before.

**A later attempt gained little.** In a profile of the `misses` scenario, unpacking was a third of the sending thread, checking the
page 9% and clearing its frame 4%. With the page in the processor's cache, though, unpacking takes only 2.4 to 3.3 µs, so much of that share is
presumably the wait for a cold frame. A loop for short cells that kept their words in registers took 2.2, 3.9, 2.8 and 3.4 µs on four kinds of made-up leaf,
against 2.4, 2.8, 2.4 and 3.3, and was dropped. A shortcut in the check was kept, and saves about 0.25 µs. What did help is to make
fewer misses: a random key's insert now [probes](probes.md) instead.

Returning only the row for a point read would spare the rest, and was rejected by argument. A client that reads a row and then
updates it, or reads its neighbours, would pay for the leaf's disk read two or three times.

Storage's profile for the same run was flat: 38% in the kernel, for 1.9 disk reads a page, 8% copying, 4% packing, and no other function
of ours above 4%. It took 115 µs a page on a busy machine, just after a start.

**Not built.** Reusing an evicted frame for the next page, and reads without a shared lock. Neither the allocator nor the lock
came near unpacking in the profile.
