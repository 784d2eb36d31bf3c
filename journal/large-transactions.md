# A million rows in one transaction

**Decision.** A large transaction logs its new pages ahead of the batch that links them, and packs runs of new keys
into leaves before it is ordered. Other commits then wait only for the linking.

**Problem.** Farepath loads one to four million rows a transaction into a table that has rows. That can
exceed a batch, and as commits are applied in order, every other commit waits while it is merged. The
applier took 2.0 to 2.9 s for ten such commits of a million rows (`benches/transfers.rs`, busy
machine), so each stopped the writer for about a quarter of a second.

| Option | Against |
|---|---|
| Limit a transaction to one batch | The size of its records is not known before it is ordered, and then it is too late to refuse. |
| Copy the tree and swap the root | Shuts out other writers of the table. |
| **Log new pages ahead of the batch that links them** | Solves the size, not the wait. |
| **Let the loader pack runs of new keys into leaves before it is ordered** | Needs a check that no key came between, and a way back. |

The last two are built. Pages that go ahead count as free in the log until the linking batch, so a crash
or a rollback needs no cleaning up. If changes in place would still overfill the batch, the pages are
rewritten as new ones.

**Result** (7e62d2a). The applier took 0.5 s for the same load, in steps of 24 leaves. On a local
cluster at 10,000 payments/s, p99 was 29 ms alone and 26 ms beside three inserts of a million rows; the
machine was so busy (load average 65) that this only shows the stalls are gone. Beside an index build,
at 5,000 payments/s, p99 went from 16 and 19 ms to 35 and 38 ms, and in one run at 10,000/s to 332 ms.
Its steps were then cut from 512 to 192 KB, which has not been measured.

**Not solved.** A large transaction that updates rows, or inserts between old keys, still held up later
commits while it was merged, until it came to [stage its leaves](staging-leaves.md).

**Loading faster.** One connection spent its time waiting for memory, in the index over its own writes
and in the lock table. Writes whose keys only rise now have no index (a9d29d3), and a long request stays
on one thread, where each yield had let another steal it (e17cc3b). `load.sql` with 5 million riders, on a
busy machine: 10.6 s before, 8.5 and 9.4 s with the first, 6.9 and 7.7 s with both. The lock table is
still 27% of the profile; locking a run of new keys as one range would remove that. `ledgerline bench`
loads on four connections and commits in order.

**Beside the payments.** 30,000 a second, 10 million riders, a busy machine, one run of 6 to 14 s each. The
p99 in ms, before and after 27b59f2:

| | Alone | Inserting 4 million rows | Indexing them | `check.sql` |
|---|---|---|---|---|
| Before | 9.0, 12.3, 10.1 | 24.6 | 12.5 | 143 |
| After | 15.9, 11.8, 18.9 | 15.6 | 13.1 | 12.9 |

Much of that is noise. But in a calm stretch the p99 was about 5 ms during the report and 37 ms in the
second that it seemed to end. The applier freed at once all the commits that its snapshot had kept, and
now frees a few each round.

On a nearly quiet machine at 60,000 a second (`scripts/benchmark.py beside-index`) an index build raised
the p99 from 7.5 to 18.2 ms in a `quick` build, and from 3.1 to 6.5 in a release build. Steps of a third
of the size while others are committing (84d28bf) gave 4.6 and 7.9 ms, and the build took 5.3 s where it
had taken 2.9, so they were taken out again. The p99.9 is near 30 ms either way, which points at the
build's start or end and not at its steps; that has not been looked into.
