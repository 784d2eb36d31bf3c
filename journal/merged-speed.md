# The speed of the merged tree

**The question.** The tree joins f064343c, which had the fixes, and 75bfca7, which was fast on an aged ledger. It should be as fast as the better of them at each load.

**The answer is partial.** On a new ledger its tails are like its parents', and its writer spends some 4% more CPU than 75bfca7's. On an aged ledger its misses and
disk writes match 75bfca7's, its writer spends about 8% more CPU, and its look-ups wait far longer once the machine is overloaded. On a sound machine the aged ledger's p99 was under 9 ms in three runs of 45 s;
no longer run was made. `sysbench`, `assorted` and TPC-C were not measured, because the machine lacked `sysbench`, which came first in their command. Nor were backups or the loss of a zone.

## Method
Four virtual machines were used, each with 32 AMD EPYC cores, 128 GB and one disk, and each running nothing else. Old and new took turns. The runs are short, and are listed in the order in which they ran.
Each run of `ledgerline bench` compared its payments with those acknowledged, and `pgbench`'s were counted. The final check of the whole ledger was left out (`--skip-check`). Waits are in ms.

## An aged ledger
`scripts/benchmark.py --rides 600 --keep FOLDER steady` offers 60,000 payments and 20,000 look-ups a second. Each run continued its commit's ledger.

The first machine's host withheld cores. These runs had 40 s after a warm-up of 22 s, during which `perf` took samples. The merged tree was 8471da24, which lacks the prefetch below.

| | 75bfca7 | Merged |
|---|---|---|
| Cores withheld | 8.7; 5.9; 2.6 | 9.3; 0.1; 4.8 |
| Payments a second | 55,883; 60,611; 59,757 | 51,189; 59,962; 60,995 |
| p99 | 10,093; 395; 309 | 12,321; 10.0; 746 |
| p99 of the worst 10 s | 10,158; 447; 328 | 12,190; 24.6; 758 |
| Look-ups' p99 | 33; 14; 27 | 15,794; 16; 823 |
| The writer's CPU for a payment, µs | 115; 118; 118 | 125; 126; 128 |
| Storage's | 59; 64; 66 | 61; 77; 67 |
| Bytes written for a payment | 2,573; 3,018; 3,110 | 2,602; 3,234; 3,084 |
| Misses a payment | 0.015; 0.022; 0.021 | 0.015; 0.023; 0.021 |

The third machine reported under one core withheld, but was slow for every commit: three builds took 471 s there, against 328 s on the second. We did not find out why. These runs had 30 s after a warm-up of 10 s, and the merged tree was c8fd6be0.

| | 75bfca7 | Merged |
|---|---|---|
| Payments a second | 61,408; 53,263; 56,690 | 59,854; 54,513; 53,661 |
| p99 | 3,621; 6,488; 1,720 | 1,212; 5,145; 7,078 |
| p99 of the worst 10 s | 3,752; 6,357; 1,704 | 1,147; 5,112; 6,914 |
| Look-ups' p99 | 295; 393; 688 | 1,212; 3,686; 5,145 |
| The writer's CPU for a payment, µs | 171; 196; 170 | 158; 215; 210 |
| Storage's | 83; 101; 89 | 75; 106; 109 |
| Bytes written for a payment | 2,522; 2,915; 3,158 | 2,514; 2,962; 3,094 |
| Misses a payment | 0.014; 0.022; 0.022 | 0.014; 0.022; 0.022 |

The merged tree's look-ups wait for a round trip to the writer, and 75bfca7's do not. That is the likely reason why they fall behind together with the payments.
Its load also began 1 to 2 s late in each of these three runs, which 75bfca7's never did. Slower logins are the suspect.

The fourth machine was sound, with at most 0.1 cores withheld. These runs had 45 s after a warm-up of 15 s, and the merged tree was 4909d01d.

| | 75bfca7 | Merged |
|---|---|---|
| Payments a second | 59,959; 60,007; 59,979 | 60,025; 59,970; 59,955 |
| p99 | 36.4; 36.4; 233.5 | 8.5; 7.6; 8.6 |
| p99 of the worst 10 s | 64.5; 68.6; 305.2 | 12.4; 8.4; 9.4 |
| Look-ups' p99 | 2.0; 1.6; 80.4 | 14.6; 13.9; 15.0 |
| The writer's CPU for a payment, µs | 112; 108; 110 | 131; 112; 116 |
| Storage's | 59; 61; 62 | 67; 69; 69 |
| Bytes written for a payment | 2,850; 3,021; 3,192 | 2,884; 3,083; 3,123 |
| Misses a payment | 0.017; 0.022; 0.021 | 0.016; 0.022; 0.021 |

We do not know why 75bfca7's tail is the worse here, or what held up its third run.

## A new ledger at its peak
These ran on the second machine, with 40 million riders and two replicas, for 8 s each. The host withheld at most 1.4 cores. The merged tree was 302772ec with the prefetch below.

| `ledgerline bench` | The better parent | Merged | Merged, without naps |
|---|---|---|---|
| `-R 200000 -c 500 -p 16`: p99 | 75bfca7: 20.5; 22.7; 18.0 | 15.9; 20.7; 18.9 | 20.1; 25.2; 17.2 |
| The writer's CPU there, µs | 68; 68; 68 | 71; 72; 71 | 72; 73; 71 |
| `-R 120000 -c 3000`: p99 | f064343c: 17.4; 17.9; 12.7 | 21.6; 16.5; 23.4 | 16.1; 20.9; 145 |
| The writer's CPU there, µs | 111; 110; 105 | 108; 110; 107 | 108; 108; 109 |
| `-c 500 -p 16`, flat out: a second | 75bfca7: 278,050; 309,239; 320,088 | 268,932; 289,547; 315,437 | 257,977; 310,331; 268,589 |

The comparison favours the parents, whose ledgers had taken at most one earlier run. The merged tree made all six runs of a round on one ledger, and with 3,000 clients the earlier of each pair
met storage's background writes: 3,600 bytes a payment, against 1,900. On the third machine that load came first on its ledger. Twice it fell behind, at 99,159 and 100,970 a second, and then it held 119,898 at a p99 of 12.4.
Stock `pgbench` with 600 clients followed each, and made 48,846, 45,807 and 113,887 a second. No parent ran beside these. The aged ledgers were deleted just before the third, so the recovery may not be the host's.

**Naps stay.** We guessed that they were what f064343c gains with 3,000 clients and loses flat out. A switch turned them off within one cluster, and a run's place in the round mattered more than the switch.

## Reads on fifteen replicas
`scripts/benchmark.py --riders 10000000 --replicas 15 --cache-mb 2048 --seconds 10 steady` ran on the slow third machine. Both commits fell behind alike.

| | f064343c | Merged |
|---|---|---|
| Look-ups a second, of 100,000 offered | 24,224; 29,086; 23,100 | 21,984; 34,522; 22,501 |
| Payments a second, of 60,000 | 48,891; 60,767; 47,773 | 45,929; 62,801; 46,740 |
| Their p99 | 2,867; 1,524; 3,031 | 3,605; 1,327; 3,342 |
| The writer's CPU for a payment, µs | 215; 174; 224 | 225; 150; 222 |
| Replicas' lag, p99 | 75; 54; 210 | 442; 367; 207 |

## Failover
`scripts/faults.py --volume-mb 1000 --riders 1000000 --rate 60000 --trials 3 --trial-seconds 4 --skip-check kill pause switchover` ran last on the third machine.
The next commit came 0.96 s after a kill (worst 0.98), 1.86 s after a pause (1.97), and 0.23 s after a handover (0.24). No payment was lost.

## Where the writer's extra CPU goes
One pair of profiles was taken, of 6 s each on the aged ledger, while the host withheld cores. About 180 samples make a microsecond for each payment.

| Samples | 75bfca7 | Merged |
|---|---|---|
| The event loops | 15,491 | 18,394 |
| The applier | 1,202 | 1,769 |
| The leader and the feed | 1,620 | 2,178 |
| `Transaction::buffer` | 106 | 214 |
| `Roster::get` | 0 | 74 |

- **Changed.** `buffer` sets a bit for each row in a filter of 512 bytes, which is cold when there are many clients. The filter is now prefetched with the rest of a connection's state.
  That can gain 0.6 µs of 126 at most, which these runs cannot resolve. Its gain was not measured alone.
- **A wrong guess.** We suspected that `Leader::room` walks all 400 groups for each batch. It does so five times a second, and all of `Roster::get` costs 0.4 µs a payment. It stays, and so does the check of each batch for a repeated page.
- **Not explained.** The largest rise is in the kernel's spin locks and in spinning for row locks, which withheld cores also cause. The leader's and the feed's rise is probably the confirmation of reads.
