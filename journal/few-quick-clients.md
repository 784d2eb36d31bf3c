# Few quick clients are not grouped

**Decision.** Lanes stay closed for fewer than 512 clients that wait for each reply and come back within 8 ms (`lanes/load.rs`).
[It gives](#the-rule-itself) 256 to 500 such clients about a quarter more payments a second, and `legs` a twentieth more calls. The price is twice the writer's CPU for a payment, and nearly four times on one hot row.

## The problem
With 256 clients, `legs` made 54,000 a second where 24123688 made [56,000 to 62,000](the-targets-on-32-cores.md). We blamed the gathering, whose timer is up to a millisecond late.

## The race
Release builds ran on a quiet virtual machine with 32 EPYC cores, TLS and six storage nodes. The switches and `scripts/race_gathering.sh` are in ff13411b.
Settings took turns in one cluster. Each figure is one run of 2 s, in thousands a second.

| Load | As it was | Groups that do not gather | **No groups** | 24123688 |
|---|---|---|---|---|
| `legs`, 256 clients | 44.3; 44.4; 43.9 | 47.2; 45.3; 42.0 | **53.5; 57.1; 54.0** | 40.6 to 44.0, in five |
| The writer's busy cores in those | 4.8 to 5.2 | 4.7 to 5.8 | 9.9 to 11.6 | 6.8 to 8.0 |
| The same, and batches linger half as long for each commit | 46.0 | 46.6 | 57.4 | |
| A quarter as long | | 46.7 | 57.5 | |
| `legs`, 128 clients | 30.7 | 31.0 | **35.9** | 33.4; 34.2 |
| 64 clients | 21.5 | 23.5 | 23.0 | 22.2 |
| 32 clients | 12.5 | 12.9 | 13.0 | 12.4 |
| `wallet`, 256 clients | 24.3; 23.5; 16.3 | 19.2; 13.2 | 25.4 | 20.8; 23.0 |
| Payments, 600 clients, while the host withheld cores | 77; 93 | 56; 95 | 110; 96 | |

The old build had a cluster of its own, and the machine's first run. It was much slower at 256 clients than in earlier entries, and we do not know why. So compare the first three columns.

- **Wrong guess: that the gathering was the cause.** A rule that dropped it for such clients was written, and thrown away after this race. It would also have slowed `wallet`.
- **The cost is in the group itself,** and we did not find where. Its calls run one after another and then take a turn, and the balancer packs the lighter load onto fewer loops. Any of those would fit.
- **The rule counts clients and ignores saturation.** Loops count as saturated at 70%, which ungrouped `legs` comes near, so lanes would open and close in turn.
  The price is that a small node, which a few hundred quick clients saturate, no longer saves CPU by groups.

## The rule itself
90e47e9c, without the rule, took turns with 02123cd5 on another machine of that kind. Files were in memory, each run took 3 s, and the host withheld at most 0.2 cores. The loads are scenarios of `scripts/benchmark.py --riders 1000000 --storage-nodes 6 --warmup 1 --seconds 3`.

| Load and clients | Without: thousands a second | With | Without: the writer's µs | With |
|---|---|---|---|---|
| `flat`, 128 | 41.1; 47.0; 52.1 | 53.0; 51.2; 50.2 | 46; 51; 56 | 102; 114; 116 |
| `flat`, 256 | 66.0; 65.8; 61.3 | **89.1; 81.2; 79.2** | 47; 47; 44 | 96; 102; 107 |
| `flat`, 500 | 112.9; 110.6; 108.3 | **142.2; 138.1; 147.7** | 44; 49; 46 | 100; 103; 97 |
| `hot-one`, 256 | 70.7; 63.7; 67.1 | **76.8; 78.8; 78.8** | 45; 49; 47 | 180; 179; 179 |
| `linked@flat`, 256 | 64.8; 61.7; 56.6 | **76.5; 79.9; 78.5** | 69; 74; 61 | 153; 148; 152 |
| `legs`, 256 | 64.7; 61.4; 66.0 | 66.4; 68.7; 68.0 | 124; 134; 125 | 192; 189; 188 |
| `wallet`, 256 | 28.9; 27.9; 28.6 | 28.2; 26.8; 27.1 | 290; 311; 262 | 317; 313; 308 |
| `tpcb`, 128, which is never grouped | 33.6; 33.4; 33.1 | 33.6; 33.6; 33.2 | 391; 394; 400 | 396; 391; 397 |
| `open` at 60,000, 400: p99 in ms | 4.8; 5.0; 4.8 | 4.9; 4.9; 5.0 | 59; 57; 62 | 104; 102; 104 |

The rule was kept. `wallet` is 5% lower, with ranges that overlap, and the p99 of `legs` rose from 7.7 to 8.0 ms to 9.9 to 10.5. At a fixed rate, clients gain nothing for the extra CPU.

## An ORM's transactions
Nothing was changed, and **the aim of 1.7 times is still missed.** They never run in groups. The host withheld four to six cores during their turn, so it is void, and no regression is shown or ruled out.

A profile with 24 clients on a busy machine was as flat as [the last](ordinary-transactions.md). The kernel had 44% of the loops, and no function of the program had over 1.3% of the writer.
Of the program's time on the loops, ten functions had 19%, fifty had 43% and two hundred had 77%. So there is no large part to take out.

## The share that is slowest to apply
The same build timed each share of `pipelined-deep`, by the clock and by its thread's CPU, as [the last entry](slowest-to-apply.md) proposed. A switch made a thread pass over an undo ring that is locked.
The data was in memory, and the machine's cores waited 40 s in all for the host's during those 44 s. These are means over some 1,500 large rounds each.

| | As it is | Passing over a locked ring |
|---|---|---|
| Thousands a second, in turns | 418; 321; 477 | 519; 484 |
| The slowest share: µs by the clock; of CPU | 2,268; 625 | 1,139; 414 |
| Its records of new pages; of old ones | 5; 289 | 4; 260 |
| The share with most new pages: µs by the clock; of CPU | 1,253; 677 | 629; 459 |
| All shares: µs by the clock; of CPU | 11,572; 5,692 | 5,327; 3,966 |

**The slowest share is not the largest. Its thread is off its core for about two thirds of the time.** So applying a share in pieces would not help much.
Both runs with the switch beat all three without. But the host's share of that is unknown, and the switch has no test, so **it was not kept.** It is the first thing to race again.

## What still stands in the way
- The limits of 512 clients and 8 ms lie between measured loads, and were not tuned. Payments from 600 waiting clients are still grouped, and may be slower for it.
- `wallet`'s turnaround is near the limit, so an eighth of its calls are still grouped, where a third or more were.
- A node could try both ways now and then, and keep the faster. That would replace these guesses.
