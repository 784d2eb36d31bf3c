# A large transaction keeps to a ring of leaves, and gives way by a count

**Decision.** A large transaction that walks through a tree drops each leaf soon after it, once it has read a sixteenth
of a full cache on a writer that others commit to. Its commit [gives way](shadow-parents.md#the-steps) while eight or more
small commits are ordered beside each of its steps.

**The target is that the payments' p99 stays within twice its usual value beside any one client. One run has shown that
for the large insert, and none for the large update.** At c51d073, with no core withheld, the p99 went from 7.0 to 9.5 ms beside an insert of 1 GB,
which took 179 s. Every run below was disturbed by the virtual machine's host.

## The problem
All runs had 60,000 payments a second from 600 clients, 200,000 riders and a cache of 256 MB, on an otherwise idle
32-core machine, in release builds. Each was made once. A *stolen* core is one that the host withheld.

| Neighbour | Build | p99 before, ms | During | Payments a second | Longest stall, ms | It took | Cores stolen |
|---|---|---|---|---|---|---|---|
| Inserts 1 GB between keys | `43b1169` | 96.8 | 17,170 | 48,122 | 168 | 84 s | 0.7 over these five runs, unevenly |
| Updates 4 million rows | `43b1169` | 8.5 | 261 | | 32 | 46 s | |
| Indexes 10 million rows | `43b1169` | 6.6 | 9.3 | | | | |
| Drops 3,000 tables | `43b1169` | 48.6 | 14.2 | | | | |
| Computes | `43b1169` | 38.4 | 82.4 | | | | |
| Inserts 1 GB between keys | `741c6ce` | 7.6 | 3,834 | 59,990 | 25 | 220 s | 0.1 to 0.3 before, 0.1 to 5.0 during |
| Updates 4 million rows | `741c6ce` | 1,557 | 15,008 | 54,930 | 34 | 82 s | 0 to 5.0 before, 0.6 to 6.1 during |
| A thousand sessions make temporary objects | `741c6ce` | 13.0 | 4,260 | 56,460 | 20 | 62 s | 0.4 to 0.7 before, 1.1 to 5.6 during |
| Plans, for 21 s | `741c6ce` | 14.1 | 17.2 | 59,995 | 21 | | 0.9 to 1.3 before, 0.4 to 0.8 during |
| Never reads, for 21 s | `741c6ce` | 10.4 | 228 | 59,545 | 6 | | 0.3 to 0.5 before, 0.3 to 2.6 during |

The later five also recorded each period of three seconds, as `scripts/benchmark.py --stages` now does for every four.

## What the periods show
**The p99 followed the stolen cores more closely than the neighbour.** Before the update had begun, the host took five
cores, and the payments fell behind at once, to a p99 of 1,581 ms. Every stage slowed together: the mean fsync went
from 0.5 to 2.1 ms, and the wait for a quorum from 0.8 to 4.1. By arithmetic, 600 clients cannot make 60,000 payments a
second once one takes 10 ms, so from there a backlog grows. During the update the stages were about as slow as that.

The client that never reads left the p99 at 8 to 11 ms in six of its eight periods. The other two, of 39 and 250 ms, were
those in which the host took 1.1 and 2.6 cores.

Of the insert's 74 periods, 15 had at most half a core stolen. Their p99s were from 9 to 28 ms, with a median of 13, and
four were above 16. Before the insert they were 7 and 8 ms. In those 15 the mean fsync was 0.5 to 0.8 ms, against 0.5, and
shipping took 0.7 to 1.0 ms, against 0.6 or 0.7. So the insert does cost the payments something. These periods were chosen
after the fact, and say nothing of whether a large commit makes a starved machine recover more slowly.

**The payments also age the ledger.** Beside the planner, the cache filled after half a minute, and the applier's planning
went from 0.5 to 1.0 ms a batch. A "before" that is all cached thus flatters itself. `neighbour-idle` is the control for
that, and has not been run on that machine. No period of the temporary objects was calm, so they remain unmeasured.

**The price is the large commit's time.** The insert logged about 13 MB a second, and took 220 s where it had taken 84.
On an idle writer neither the ring nor the rests apply.

## The ring
We first guessed that the neighbour was evicting the payments' pages. On this ledger it was not, or it did not matter.
Before the ring was built, beside half the insert on a busy machine, the writer unpacked at most 60 pages a second in all but the
first seconds of the commit. This new ledger's working set is small, though. In the engine's tests, a walk through twice the
cache made another client read 2,327 of its 2,336 leaves again. With the ring it reads fewer than half.

| Option | Against |
|---|---|
| Read the leaves around the cache, as a scan does | Each row is looked up under its lock in the newest pages, which only the cache keeps current. |
| Always drop a passed leaf | The commit needs its leaves again, so a transaction on an idle writer would read them twice. |
| **Drop them only when the cache is full and shared, and the walk is long** | A large transaction that reads at random is not covered. |

## The count
A writer used to count as busy at 4,000 commits a second, during the last step alone. A test in simulated time showed that
a step which only reserves pages is so quick that the writer seemed idle, and three steps then went out together. A rate
also falls when a few clients are held up, so the load would have pressed harder just then. The count of commits beside a
step cannot fall for that reason, and it now decays by a quarter with each step.

## Not built
- **A lower priority for the slow pool's threads.** A neighbour took about one of 32 cores. Those threads also run any
  request of over a millisecond, which may hold row locks and latches that others wait for.
- **A queue of its own for bulk reads, and pacing of temporary files.** While the insert read up to 12,400 pages a second
  and spilled, the p99 was 11 or 12 ms, after 23 in its first period. A disk that the writer shares with storage may fare worse
  where the kernel writes dirty pages back sooner.
- **Smaller steps or longer rests.** Their run was prepared, and there was no time left for it.
- **Shadow parents for a commit that fits in memory.** Its link still has a record for each leaf.
