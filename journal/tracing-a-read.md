# Where a fresh read's time goes

**Decision.** One thread, `urgent`, reads the answers to echoes and the replicas' questions, and stays awake between a round's answers. That makes a round a quarter shorter.
A read by key waits only for the columns that it uses, which gained TPC-C a fifth to a third in two samples of a second or two.

**No target is met.** `sysbench` and the look-ups on fifteen replicas showed no gain, and confirmations take as much CPU as before.

## The trace
Fifteen replicas served 100,000 look-ups a second at a median of 3.6 ms or more, and [nobody knew why](fresh-reads.md). All processes of one machine share a clock, and every question and echo carries the time at which it was sent.
So in 815a7ba0 each step adds its delay to a shared file, and `scripts/race_reads.sh` races switches in one cluster. It was a release build on a quiet 32-core machine, with a million riders, for 2 or 3 s a setting.
These are means in µs, beside 60,000 payments a second.

| Step | Four `net` threads in a database node | One in every node |
|---|---|---|
| The request waits for its replica's next question | 996 | 822 |
| The question reaches the writer | 204 | 236 |
| The rest of one round of echoes, and all of the next | 613 | 423 |
| The feed's thread comes to this replica | 311 | 290 |
| The answer reaches the replica | 250 | 188 |
| **Its batches are applied** | **134** | **113** |
| The loop wakes, and runs the requests ahead of this one | 482 | 460 |
| In all | 2,989 | 2,532 |
| The client's median; p99 | 4,660; 17,900 | 3,870; 7,600 |

With no confirmation the client's median was 1.1 ms, and **its p99 was already 4.2.** So there is no one cause. Six wake-ups follow each other, and twice a request waits for a cycle that has just left.
The wait for batches is a twentieth, which is all that sending them early or running the query first could gain. Neither was built.

A send that wakes a thread costs its sender 30 to 35 µs here. So sending six echoes took 215 µs of a round's 395. The writer's `net` threads ran for 1.04 cores and waited for 0.88, against 0.79 and 0.12 when there was only one.
Storage spent 0.8 cores on echoes, or 55 µs on each.

A lone client's look-up waited 616 µs with two replicas, and 811 with fifteen. There the other replicas' few questions made them count as busy, so that it lost its own echoes.
Its median of 1.2 to 1.6 ms also has 0.3 for the look-up itself, and its own queue: at 500 a second the one connection is in use half the time.

## The first race
| | `sysbench` | `assorted@history` | `orm-hot`, 32 clients | TPC-C, 8 warehouses | 15 replicas: median, ms |
|---|---|---|---|---|---|
| As it was | 6,376 | 274,749 | 1,565 | 5,456; 6,092 | 4.1; 4.7 |
| Echoes to a fixed four | 6,241 | 251,271 | | | 4.7 |
| The next round begins before replies are woken | 6,030 | 218,956 | | | Fell behind |
| Time slices of 0.1 ms for the threads on the path | 6,086 | 236,384 | 1,320 | | Fell behind, without naps |
| That, and a fixed four | 6,508 | 255,629 | | | |
| **And one thread polls the writer's links without ever sleeping** | **8,531** | **303,980** | | | |
| Dependence by column | | | | **7,939** | |
| No confirmation | 10,000 | 386,682 | 2,050 | 8,431; by column 13,965 | 1.1 |

**We had expected most from the time slices,** since woken threads wait for cores as long as they run. Storage did get its echoes sooner, but the sender then took longer.
Eleven more settings with fifteen replicas are left out, because they followed one that had fallen behind. A replica's loop that polls for its own answers cut the lone client's 616 µs to 524, which is not worth its code.

## The second race
This is e6dae140, with the same driver, one sample of 1 or 2 s for each figure, and no LTO. Its machine was slower, so compare only within the table. Brackets have the cores that the host withheld, if over half of one.
The peer is PostgreSQL 18 at 4 of 6 copies, for 5 s on the same machine, by `scripts/benchmark.py --peer`.

| | `sysbench` | Its round, µs | `history` | `orm` | `orm-hot` | TPC-C |
|---|---|---|---|---|---|---|
| As it was | 5,598; 5,729 (0.8) | 371; 366 | 237,609 | 26,969 (1.5) | 1,231 | |
| The `urgent` thread, which sleeps at once | 5,356 | 362 | | | | |
| **It stays awake for 80 µs (kept)** | 5,271; 5,608 | 270; 272 | 278,939 | 27,662 (1.5) | 1,352 | 5,205; 5,420 |
| And only the four who last answered first are asked | 5,417 (3.0) | 517 | 246,570 | 28,678 | 1,381 | By column, 6,410 |
| That, awake for 300 µs | 5,530 | 329 | 241,618 | | | |
| The peer | | | | | 1,448 | 3,631 |

So `orm-hot` makes 0.9 times the peer's rate, and TPC-C 1.5 times, or 1.8 by column. Even with no confirmation `orm-hot` gains only a third, since each holder waits for the last one's commit.

**The 8,531 of the thread that never sleeps did not return,** though rounds were nearly as short. It was a single second's sample, and may have been chance. That thread also began most rounds, in place of the loops, which is the next thing to try.

With fifteen replicas the look-ups fell behind in every setting, the old one too. A round took 434 µs before and 335 after, and a request's whole wait 3,555 and 3,463.
Asking four saves storage up to 0.8 cores, but a round then waits for its slowest node, and took 698 µs there. It was not kept.

A replica now counts as busy only once it has asked twice within 4 ms. That should give the lone client its 616 µs among fifteen replicas too, and was not measured.

## Dependence by column
[The shelved design](dependence-by-column.md) returns in its least form. A read by key names the columns that it decodes, and an `UPDATE` those that it assigns or generates.
Scans, locks, increments, tables with a `BEFORE` trigger and updates that may change partition all count as whole rows. That covers the three reads for which TPC-C waited.

A review then found two replies that left too early. TPC-C was not run again after the mends, which leave those three reads as they were.
- **A partition's columns had two sets of numbers,** its own and its parent's. Where the orders differed, a read through one showed an undurable update through the other. Both now use the partition's.
- **A column that a write passed over showed why.** `UPDATE … SET b = 0 WHERE a = 1` skips a row whose `a` an undurable commit has changed, and that row's old `b` then left at once. So did the column of a `MERGE` clause that was not chosen.
  After any write but a plain change of one row by its key, a transaction's reads now count as whole rows.

One such hint is older than this design, and remains. A write may pass over a row because of an undurable commit to *another* row, and the row that it passed over is still shown at once, as its count is.

## Not built
- **No confirmation for `INSERT … RETURNING id`,** which is a third of a millisecond of each `orm-hot` holder's turn. A deposed writer would show a number below its successor's, and a sequence is promised never to go back.
- **No confirmation for a row that is already locked.** A successor may have changed it.
- **A durable commit as a confirmation.** It would have to be sent after the read, and an echo that is sent then needs no fsync.

## Tests
The scenarios, stopped clocks among them, and 420 seeds passed with all the changes, and with the asking of four that was then removed. The planted bugs were put behind a switch in one build. The seeds caught 10, 15, 16, 26, 36 to 38, 71 and 72, each within 180 seeds,
and the scenarios caught 27, 70 and 73 to 76. The simulator has no threads, so only the tests of real clusters cover the `urgent` one.
