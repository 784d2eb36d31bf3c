# Grouped calls on a quiet machine

**Question.** What do groups gain once they are whole, what do they cost other workloads, and what bounds the peak?

**Answer.** The peak rose by a third, to 467,000 a second, and the aim was 650,000. **The groups' turn bounds it.** Two workloads were much slower in groups, and no longer use them. A third is a tenth slower.

All runs had one virtual machine with 32 EPYC cores, release builds, TLS, real fsync and six storage nodes. Every run's payments agreed with those acknowledged.

## Against 24123688
The builds took turns, and the new one is a18f95c3. The host withheld at most 1.3 cores.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 --seconds 5 \
        pipelined-deep open-pipelined@300000 open@200000 open one-client assorted@wallet@256 assorted@legs@256

| Load | Old | New | Writer's µs, old | New |
|---|---|---|---|---|
| Pipelined, flat out: thousands a second | 326; 354; 350 | **477; 433; 467** | 55; 55; 54 | 33; 35; 34 |
| 300,000 pipelined: p99, ms | 51; 71; 48 | **12.6; 13.2; 12.4** | 59; 59; 57 | 40; 40; 40 |
| 200,000 plain: p99, ms | Fell behind, at 184,000 to 192,000 | **13.2; 22.8; 15.9** | 89; 91; 92 | 68; 68; 68 |
| 60,000 plain: p99, ms | 6.8; 6.4; 8.6 | 6.5; 6.7; **48.6** | 105; 107; 102 | 68; 73; 74 |
| One client: a second | 731; 701; 709 | 725; **608**; 701 | 821; 850; 858 | 844; 1,026; 853 |
| `wallet`, 256 clients: thousands a second | 26.9; 23.8; 24.6 | 26.5; 26.5; 27.5 | 401; 426; 425 | 402; 419; 402 |
| `legs`, the same | 64.5; 56.9; 58.5 | **53.1; 51.8; 53.5** | 241; 253; 245 | 170; 161; 159 |

The 48.6 ms is not explained. A first build of groups had one such run too, of 25 ms, and the old build had none in six. No rate between 300,000 and the peak was tried.
`legs` takes a third less CPU, but its clients wait for each reply, and so lose the time for which a group gathers.

## What bounds the peak
These are three runs of 59e8a096, flat out, at 431,000 to 473,000 calls a second in groups of about 100.

| | Measured |
|---|---|
| The share of time for which the turn was taken | 89%; 84%; 76%, or about 1.8 µs for a call |
| The writer's CPU: event loops; the applier's workers; the applier; the network; the leader | 66%; 21%; 4%; 5%; 2% |
| Of the loops: descents and page search; the lock table; checking; waiting for the turn | 20%; 5%; 5%; 5% |
| The share of time for which the applier was planning a round | 58 to 61% |

So 650,000 needs a turn of at most 1.3 µs for a call, or groups that commit side by side. Ten cores were idle.

**Wrong guess: that the applier's rounds were the ceiling.** An earlier build made 340,000 to 400,000 with the applier 57% busy, and we blamed its waits. Only the turn's own counter told the two apart.

## Two workloads that groups slowed
One build ran with groups off and on, in turn. The third run of each lost cores to the host, and is left out here.

| | Off | On |
|---|---|---|
| `wallet`, which locks two rows and then draws ids: thousands a second | 26.7; 26.6 | 13.0; 13.6 |
| 500,000 pipelined look-ups on two replicas: p50; p99, ms | 2.5; 12 and 2.7; 8 | 9.3; 21 and 11; 33 |

**`wallet`** runs wholly in the turn, so it used 4 cores of 32. The guard that should then rest a statement had only been tested with made-up timings.

| Change | `wallet`, thousands a second |
|---|---|
| A wait of half a turn counts as congestion, and a good group cancels only one bad one | 11.0; 12.6; 13.5, so nothing by itself |
| A connection also looks at the verdict for each call. It had asked only after one of its calls had left | 26.5; 26.5; 27.5 |

The second was the fault. We did not try it without the first. The guard still compares with a guess at the ordinary path's cost. Measuring both ways would be better, above all where one busy row bounds the ordinary path too.

**Replicas** now group only under `always`. Their look-ups then had a p50 of 2.2 to 2.7 ms, and a p99 of 14.9; 5.6; 4.9. Groups had saved them about a quarter of their CPU.
A connection has one batch out at a time, which waits for the writer's word, and that probably explains part of the wait. The runs on [separate machines](where-the-time-goes.md) came before this change.

## Random keys
    scripts/benchmark.py --riders 100000 --rides 600 --loaders 3 --settle 5 --cache-mb 75 --keys random --lookups 50000 --seconds 12 steady

At ff783047 this **fell behind, at 34,100; 42,600; 39,200 of 60,000 a second,** from 1,000 plain clients. The old build cannot make such keys, and was not run.
The runs began seconds after the load. Storage had 18 layers in a segment, was making 36,000 filters a second, and wrote 7,300 to 8,100 bytes for a payment, of which 5,100 to 5,800 were merges.
A payment took 3.8 probes of 2.3 to 3.3 ms, and about 140 µs of the writer and 200 of storage. So this says little of the steady state, which is still to be measured.

## Plans
One run of `scripts/benchmark_plans.py` at a18f95c3 had PostgreSQL 15 alone as its peer. The median of 33 cases took 1.81 times PostgreSQL's time, and the worst 3.15. Twelve took over twice its time.
Most of those take under a millisecond, and `SELECT 1` alone took 0.30 ms against 0.10, since a read waits for a round trip to storage (R11).
