# What the fixes since 0.2.0 cost

**Payments, look-ups and a failover cost the same. The workload after TPC-C loses 15%.**

0.2.0 (9a1d0d8e) and 733a03a0 ran in turn, three times each, on one machine with 32 cores of an AMD EPYC. Each cell has all three runs. The host took up to one core.

    scripts/benchmark.py --riders 1000000 --lookups 20000 --seconds 6 steady flat kill
    scripts/benchmark.py --riders 1000 --seconds 6 tpcc@16@128

| | 0.2.0 | With the fixes |
|---|---|---|
| Payments a second, flat out | 119,690; 123,841; 108,797 | 129,266; 120,460; 123,745 |
| Payments' p99 at 60,000 a second, ms | 18.2; 6.4; 6.3 | 6.2; 6.4; 6.2 |
| Look-ups' p99 beside them, ms | 10.8; 3.9; 3.7 | 3.7; 3.1; 3.5 |
| Payments' p99 in a run whose writer is killed, ms | 610; 619; 655 | 582; 586; 610 |
| Look-ups' p99 in that run, ms | 61; 129; 93 | 88; 56; 92 |
| Transactions a second after TPC-C | 10,635; 10,569; 10,863 | 8,909; 8,995; 9,386 |

The last row's loss is expected of N105's fix, under which rows that follow a write to a hot row wait for its last commit. No run has isolated that.

At e3d74fdb the payments' p99 had been 7.6, 20.2 and 101.9 ms. That was never traced, and did not come back: the same product gave 7.2, 7.1 and 7.3 in three runs of 20 s, beside 15.5, 7.1 and 6.8 for 0.2.0.

The ledger's check passed after every run. These runs have no archive and spill nothing, so they show the cost of neither
[the archive's terms](archive-terms.md) and its scrubbing, nor [the checksums of temporary files](bugs/J4-a-sorts-file-had-no-checksum.md).
