# What the fixes since 0.2.0 cost

**Payments cost the same. The workload after TPC-C loses an eighth. Look-ups wait about 25 ms longer at a failover, which has not been traced.**

0.2.0 (9a1d0d8e) and f71b300a ran in turn, three times each, on one machine with 32 cores of an AMD EPYC. Each cell has all three runs. In the third, the host took up to five cores from both.

    scripts/benchmark.py --riders 1000000 --lookups 20000 --seconds 6 steady flat kill
    scripts/benchmark.py --riders 1000 --seconds 6 tpcc@16@128

| | 0.2.0 | With the fixes |
|---|---|---|
| Payments a second, flat out | 120,137; 129,125; 109,505 | 127,436; 125,488; 119,685 |
| Payments' p99 at 60,000 a second, ms | 14.0; 6.2; 6.8 | 6.3; 6.2; 18.6 |
| Look-ups' p99 beside them, ms | 9.1; 3.6; 3.5 | 3.9; 3.6; 9.2 |
| Payments' p99 in a run whose writer is killed, ms | 569; 614; 655 | 619; 651; 610 |
| Look-ups' p99 in that run, ms | 63; 69; 103 | 92; 92; 110 |
| Transactions a second after TPC-C | 10,613; 10,968; 6,602 | 9,328; 9,411; 7,548 |

The last row's loss is expected of N105's fix, under which rows that follow a write to a hot row wait for its last commit. No run has isolated that.
The look-ups' wait was there at 63c9fdc9 already: 98, 107 and 98 ms, against 63, 65 and 57.

The ledger's check passed after every run. These runs have no archive and spill nothing, so they show the cost of neither
[the archive's terms](archive-terms.md) and its scrubbing, nor [the checksums of temporary files](bugs/J4-a-sorts-file-had-no-checksum.md).
