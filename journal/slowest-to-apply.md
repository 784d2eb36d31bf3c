# The round waits for the slowest share to be applied

**Finding.** Three changes took 0.1 µs off planning, and applying grew by as much. **A round still takes 1.7 to 1.9 µs for a payment, so the aim of 1.3 is missed, and none was kept.**
The share that is slowest to plan does not bound the round. The one that is slowest to apply takes 0.7 µs, three or four times the mean, and we did not find why.
With twice the calls in flight, the unchanged build makes 581,000 to 639,000 payments a second, at twice the latency.

## Method
Release builds ran flat out on a quiet machine with 32 EPYC cores, six storage nodes and two million riders. The changes are in 4644afe3.
The switches, timers and `scripts/race.sh` are in e0e4f678. Settings took turns of half a second within one run of 25 s, six to nine times each.
Those long runs were slower than runs of 5 s, whatever the setting.

| Change | What it does |
|---|---|
| Spinning | In a round of 4,096 rows or more, threads spin for up to 32,768 pauses before they sleep. |
| One latch | Up to 16 further rows of one leaf are located under one latch. |
| The lock on space | A worker that needs a page spins for that lock. A sleeping waiter would be handed it, and hold up the others. |

Times are in ns for a payment, and the first three count from the round's start. Each cell has the run with 8,192 calls in flight, and then the one with 16,384.

| Setting | All is planned | Appended | **The round ends** | Slowest to plan | Slowest to apply | All planning | All applying |
|---|---|---|---|---|---|---|---|
| As it is | 1,061; 939 | 1,363; 1,196 | **1,858; 1,724** | 673; 603 | 705; 652 | 4,823; 4,891 | 3,934; 4,055 |
| Spinning | 971; 899 | 1,279; 1,157 | **1,871; 1,769** | 653; 635 | 785; 700 | 4,736; 4,915 | 3,980; 4,241 |
| One latch | 1,052; 931 | 1,350; 1,194 | **1,837; 1,699** | 637; 572 | 688; 615 | 4,835; 4,779 | 3,868; 3,971 |
| The lock on space | 1,097; 991 | 1,389; 1,245 | **1,995; 1,866** | 672; 646 | 789; 722 | 4,472; 4,527 | 3,939; 4,086 |
| All three | 951; 836 | 1,260; 1,099 | **1,880; 1,702** | 580; 551 | 800; 703 | 4,536; 4,511 | 4,082; 4,191 |
| All three, and five shares for each thread | 912; 825 | 1,218; 1,090 | **1,838; 1,705** | 604; 533 | 776; 686 | 4,617; 4,608 | 4,082; 4,288 |
| All three, on 11 threads and not 7 | 882; 902 | 1,172; 1,165 | **1,946; 1,911** | 651; 689 | 985; 896 | 4,744; 5,223 | 5,614; 5,895 |

| Runs of 5 s, each on a new ledger | Thousands a second | p50, ms | p99, ms |
|---|---|---|---|
| `pipelined-deep`, as it is | 470; 575; 587 | 15.6; 13.7; 13.4 | 41; 23; 23 |
| The same with all three changes, one run | 605 | 13.1 | 22 |
| `pipelined-deeper`, as it is | 581; 633; 639 | 26.8; 24.8; 24.6 | 52; 45; 44 |
| The same with all three changes, one run | 620 | 25.3 | 44 |

## What it says
- **The end of `payments` was the slowest share to plan** in the one round that we printed. The mean size of the slowest, 0.6 to 0.95 rows for a payment, agrees.
  It is begun first already, and ends some 0.3 µs before planning does. So dividing it would gain little.
- **Its rows do not just go past the last key.** Each client counts upwards at its own pace, and that round's 5,179 rows changed or made 349 pages. Appending in bulk would miss most of them.
- **Encoding the batch is hidden already.** Listing and encoding take 0.25 µs beside the workers' applying, and the applier is done 0.5 µs before they are.
- **Applying costs nearly as much as planning,** and the shares are fitted to planning alone. Both together, spread evenly over eight threads, would take 1.1 µs.
- **Smaller shares do not shorten the slowest to apply.** So it is one parent's pages, or a stall that does not depend on the share's size.
- **It is applying that suffers from more threads.** Its total grew by two fifths on 11, and planning's by a twentieth to a sixth.

## What to try
1. Record which share is slowest to apply, and how long its thread is off its core.
2. Give each thread a ring of its own in `cache/undo.rs`. All threads now take turns at 16 rings, 16 records at a time, and lock the ring for each record while they hold the page's latch.
   That would explain the cost of more threads, but it is a guess. The other suspects are the latches of hot leaves, and faults on new pages' memory.
3. If it is one parent's pages, let threads apply a share in pieces. New pages must still come first.

The changes passed the engine's suite and 150 seeds of the simulator. They have no test or planted bug of their own.
