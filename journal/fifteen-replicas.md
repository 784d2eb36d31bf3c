# Fifteen replicas on one machine

**Decision.** A node uses only as many event loops as its load needs, and moves connections between them. A replica
keeps a page's newest records beside it, and applies them when the page is read or their space is full.

**Problem.** On a quiet 32-core machine at 1aa0f06 the main job collapsed: 30,000 payments a second
of the 60,000 offered, look-up p99 465 ms, and the replicas together used 11 cores.

**Wrong guess:** that the cost was fifteen copies of every new page in freshly faulted memory. CPU by
thread, at 14,000 look-ups and 2,400 payments a second on a busy machine, showed the SQL threads at 2.06
cores and those that follow the log at 0.24. A look-up took 145 µs, where a busy loop takes 13
(`connection-threads.md`), and the profile was flat. Each replica spread 30 connections over 16 loops,
so 240 threads each woke for one request, on a cold core.

| Option | |
|---|---|
| Fewer threads for replicas, by a setting | Any replica may become the writer, and its load is not known ahead. |
| Work stealing | Wakes a second thread whenever two requests wait; it lost in `connection-threads.md`. |
| **Use as many loops as the load needs, and move connections** (0e35314) | 90 µs a look-up before and 33 after. |

That pair is one 4 s sample each, with 30,000 look-ups a second offered, on a machine at load 125. The
price is that a request which computes without yielding holds up more neighbours when the load is light.

**Following the log** is what remains: about 3 µs a payment on each replica, nearly 3 cores for fifteen.
In the loop that asks for memory ahead, 58% of the samples were on the first prefetch of each page.
Asking outside the latches (fa008c6) gave only 7%: 0.55 and 0.54 cores against 0.51 and 0.50, for three
replicas of each build in one cluster. Two designs were turned down by arithmetic, and not built:

- *Apply a page's records when it is next read.* A rider's leaf changes about every 2.5 s, so 64 MB of
  records would gather two for each page, and save little.
- *Drop leaves that change and are not read.* A driver's entries change 90 times for each read on one
  replica, which costs about as much as the miss would; telling them from pages that are never read
  takes minutes.

**Memory.** Replicas kept every new page while they had room, so sixteen caches of 8 GB would have
filled the machine. Pages that no reader asked for now take at most 2 GB or a quarter of the cache, and
`up` shares two thirds of the memory among the database nodes.

**A run of 3.5 minutes** at db62082 (40 million riders, busy machine, so the rate was often below the
60,000 offered). The largest replica levelled off near 2,370 MB, and all fifteen then missed 1,200 to
2,000 times a second. The largest storage node grew from 455 to 589 MB. The six copies took 10 GB with
their journals. Merges came in bursts, 219 MB/s in one sample and under 5 in the others, because all
segments grow in step; 63de90a spreads them, and its effect was not measured by itself.

**The look-ups' tail is the scheduler's.** With other work on the machine, replicas' loops spent longer
waiting for a core than running, even while a quarter of the cores were idle. Asking the kernel for time
slices of 0.5 ms, for seven replicas of fourteen, did not help: p99 82 ms against 67 for the others.

## Records that wait, after all

Applying a page's records when it is next read was turned down above by arithmetic that assumed one
shared buffer. With 480 bytes beside each changed page, a dozen inserts or forty changed balances
gather before the page is touched, and they need no undo once no snapshot is older (e4d2cbb,
`engine/src/cache/behind.rs`). At 80,000 payments a second, fifteen replicas followed the log on 1.9
to 2.5 cores, against 2.8 to 3.3 (five and nine runs of 4 s, on a partly busy machine). I had expected a third of
the old cost. What is left is flat: splits, which fill a fresh page on every replica, and the kernel's zeroing of it.

A page that nobody reads is now cheap to keep, so a replica fills its whole cache with them. Under the
old bound of 2 GB, the misses that began after three minutes cost as much as the bound saved.
