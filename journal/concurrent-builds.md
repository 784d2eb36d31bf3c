# A concurrent index build that ends under load

**Decision.** A build finds the rows that changed under it by sorting and merging, and looks nothing up. It finds all of them before it mends any.

These figures are from before [T103](bugs/T103-concurrent-index-build-locks-rows.md), when mending still locked its rows.

## The problem
On 10 million rows with a cache of 75 MB, a build took 4 s alone, and 29 s beside only 6 s of 60,000 payments a second. Its progress view showed where, and there were two causes.

- [The sums of hashes](key-ranges.md) make suspects of four to eight entries for each row that changed. Each was looked up in the index in the order of the table, which is a read of a random leaf.
- The scan for missing entries ran to the table's end, and moved only as fast as those look-ups and the mending. Under payments that did not stop it passed 11,000 rows a second, while 40,000 to 60,000 arrived. So it would never have ended.

## Options
Only the last was built.

| Option | Against |
|---|---|
| More sums, or sums that name their one differing entry | They take memory for each changed row, and a build of hours sees hundreds of millions |
| Writers log their changes for the build, as in InnoDB | A second path in every write, and a log to drain against the writers |
| End the scan at the table's last key | It ends, but still reads a leaf for each suspect |
| **Sort the table's suspects, and merge them with the index's** | One more scan in each of the two rounds, if the sums differ |

The faults are sorted once more, by row. Mending then reads the table in order, and writes to the index as payments do, mostly without its leaves.

## Measured
`quick` builds, with 256 clients paying 60,000 a second from before the build. **The machine had a load average of 50 to 100 on 32 cores, so the times are only hints.**
Filling the tree, which has not changed, took 12 to 23 s there, and 6 s in a release build at a load of 15. These are all the runs.

| Build | Rows | Payments last, s | Outcome | Pages read by the writer |
|---|---|---|---|---|
| Before, release, load 15 | 10 million | 16 | Ended after 42 s | 683,000 |
| Before | 10 million | 41 | Stopped at 1.4% of its last scan, which had run for 15 s. Payments were 4 s behind | 333,000 |
| After | 10 million | 36 | Stopped with 188,000 of 1.3 million rows mended | Not kept |
| After | 10 million | 41 | Stopped at 89% of its last search. Payments were 1 s behind from before the build | 354,000 |
| After | 10 million | 76 | **Ended under them after 53 s,** of which 15 went to mending 1.2 million rows | 370,000 |
| After | 2 million | 13 | Ended under them after 10 s | 56,000 |

A count that no load disturbs is in a test. With 5,000 rows added to 200,000 and a cache of 2 MB, the build read 43,203 pages after filling its tree, and now reads 5,312.

Both indexes that were finished under payments passed `verify`. In the long run, payments' p99 was 5 to 8 ms in twelve of the seconds of mending. They fell behind from ten seconds after the build had ended,
and whether the index or the machine caused that is not known.

## What is left, and a wrong guess
- We suspected the mending, but the search for what to mend cost far more.
- Mending makes some 85,000 rows a second, as it waits for each commit of 500. So at 60,000 payments a second it adds up to 70% to the time before it.
- It now sends for a batch's cold rows and unique entries side by side. That was not measured, nor was any unique index.
- Filling the tree is still serial, so the aim of 3 million rows a second is missed even alone.
