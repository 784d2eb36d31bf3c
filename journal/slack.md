# How long a round lasts, and who reads its answers

**Decision.** A node's server measures its clients' *slack*, which is the wait that they would hardly notice. Batches, probes of filters and a replica's questions gather for that long, by one rule (`host/src/slack.rs`).
A group's probes are one entry in the reader. The leader's thread reads its own acknowledgments. A page is late only by the standard of pages, and scans' reads take turns with the others.

**None of this was timed at the full rate here,** nor with 30 storage nodes. The figures below are counts and small runs, and what is said of 60,000 a second is arithmetic.

## The problem
[A cold payment](stages-of-a-cold-payment.md) cost the writer 0.38 messages at 60,000 a second, and half of its CPU went on messages and wake-ups. A message costs its two ends about 100 µs on these virtual machines, and a probe in it about 2.
Each kind of round had a rule of its own, which looked only at how many were waiting and for how long. Neither number tells 2,500 clients that pause for 40 ms from 100 that never pause. So every rule had to suit the second kind.

**The floor.** A payment has 20 ms and waits for two rounds. With 1.5 ms for probes and 2.5 for batches, six nodes get 4,000 and 2,400 messages a second, whatever the rate. That is 0.11 a payment, beside 0.05 for pages and doubts.

## The rule
The slack is a twelfth of the time between one client's requests, and at most 300 ns for each request a second. A round lasts for the slack, but at most 250 µs for each of its messages, and at most 3 ms.
It is timed from the last round, so whatever comes after a pause leaves at once.

| Load | Probes, to 6 nodes; to 30 | A batch | A replica's questions |
|---|---|---|---|
| One client | No wait | No wait | No wait |
| 100 clients, 60,000 a second | 0.14 ms | As before | As before |
| 2,500 clients, 60,000 a second | 1.5 ms; 3 ms | 3 ms, or 1,050 rows | 1.75 ms |

Page reads, and probes that may need a disk, wait for no such round: their cost is not their message's. The older rules remain as lower bounds, for clients that pipeline and so show no slack.
They are 10 µs for each waiting commit or read, within a share of storage's own time. The reader's now has the form of the general rule.

| Other signals of load | Why not |
|---|---|
| The writer's CPU | At its target it uses 4 cores of 32, and so is never busy. |
| More time for each waiting request | By arithmetic, 20 µs for each makes a closed loop of any size run at about 40,000 a second until a bound is reached. |
| The rate alone | 600 clients that never pause lost a fifth of their rate to [batches of 2 ms](closing-a-batch.md). |

**A first version** gave every batch the whole slack. By reading, one client that commits beside a crowd that only reads would have made 333 a second. A batch now gets 250 µs for each transaction that waits.

## Measurements
An aged ledger of 0.5 GB in memory, six storage nodes and a replica all ran on four cores, of a machine with a load average of 30 to 65. A switch that was not kept turned each change off within one build, and the runs took turns.
Waits varied twofold between equal runs, so only counts and CPU are given. 600 clients offered 8,000 payments a second for 5 s, which makes a slack of 2.4 ms. Each cell has two runs.

| For a payment | As decided | Without slack | Without the leader's own links |
|---|---|---|---|
| Payments in a batch | 20; 21 | 12; 10 | 21; 21 |
| The writer's messages | 1.05; 0.97 | 1.16; 1.46 | 1.00; 1.00 |
| Its sleeps | 0.94; 0.88 | 0.92; 1.18 | 1.11; 1.13 |
| The leader's and the network's threads, µs | 30; 30 | 42; 44 | 35; 35 |
| The thread that sends reads, µs | 30; 29 | 26; 26 | 28; 28 |
| The whole writer, µs | 200; 197 | 204; 202 | 197; 196 |
| Storage's network and journal threads, µs | 129; 132 | 145; 146 | 121; 121 |

**At this rate the writer as a whole gained next to nothing.** Its SQL threads took 4 to 8 µs more with slack, and the machine's speed drifted by as much as the leader's own links saved: storage, which they do not touch, differs by 7%.
Probes gained little, since two lanes made only some 1,300 groups a second. Six lanes would send 4,000 rounds a second without the rule.
The leader's own links save about four wake-ups and 100 µs for each batch, which is under 1 µs a payment at the full rate.

**One entry for a group's probes** removes an allocation, two reference counts, a lock and a histogram's update from each probe. It was not timed by itself. Afterwards, choosing copies and taking answers cost about 3 µs a payment.

### What look-ups cost the writer
500 clients made 10,000 look-ups a second on one replica, beside 300 payments.

| Two runs each | With slack | Without |
|---|---|---|
| The writer's messages a second | 3,500; 3,600 | 7,500; 10,000 |
| Its thread for questions and echoes, ms a second | 64; 63 | 198; 282 |
| Look-ups' p50, ms | 4.0; 3.7 | 6.6; 4.1 |

The runs without slack also fell back on the writer's echoes, as a replica does for 10 s after one late round of its own. That explains part of the difference. In two other pairs, on saturated cores, the p50 was twice as long with slack as without, and so were the payments'.
The cost follows the questions and not the look-ups: about 100 µs for each of some 520 a second. So 100,000 look-ups a second should cost the writer a tenth of a core on two replicas, **and most of a core on fifteen.**

## The tail
- **Hedges went to the wrong pages.** One average served all answers, and filters give nearly all of a busy writer's. So every page from a disk looked late, and the budget was spent before a slow one needed it.
  In a test with disks of 3 ms and one read in a hundred of 100, the longest wait fell from 100 ms to under 20.
- **Scans.** We had suspected that the benchmark's one scan filled the queue of reads. It cannot: a scan keeps 32 reads under way, and each copy takes 64. A dozen scans can, so theirs now wait in a queue that takes turns with the other.

## What stands in the way
- **Three waits add up:** a lane's 1.5 ms, the probes' 1.5 and the batch's 3. Lanes that began their groups together could drop the second, but the probes' round would have to wait for the last lane.
- **Fifteen replicas** each ask the writer, and each answer carries the batches that its replica lacks. One question for a zone would cut that to a fifth.
- **Each round still costs a system call for each node,** and the reader looks at its links every 250 µs while answers are owed. A ring could send a round with one call and wake once for its answers, but would need the present code beside it wherever rings are forbidden.
- **Storage's two network threads** still wake each other, which was 7% of their time.
