# What the fixes since 0.2.0 cost

**The rate of payments is the same, and the workload after TPC-C loses a tenth. Payments' p99 was much worse in two runs of three, which has not been traced.**

0.2.0 (9a1d0d8e) and e3d74fdb ran in turn, three times each, on one machine with 32 cores of an AMD EPYC. Each cell has all three runs. The host took up to 1.5 cores.

    scripts/benchmark.py --riders 1000000 --lookups 20000 --seconds 6 steady flat kill
    scripts/benchmark.py --riders 1000 --seconds 6 tpcc@16@128

| | 0.2.0 | With the fixes |
|---|---|---|
| Payments a second, flat out | 105,752; 113,935; 113,905 | 111,238; 99,422; 112,575 |
| Payments' p99 at 60,000 a second, ms | 15.3; 7.4; 6.4 | 7.6; 20.2; 101.9 |
| Look-ups' p99 beside them, ms | 9.4; 4.1; 3.6 | 4.4; 4.4; 4.5 |
| Payments' p99 in a run whose writer is killed, ms | 664; 639; 668 | 627; 680; 643 |
| Look-ups' p99 in that run, ms | 105; 100; 97 | 65; 94; 86 |
| Transactions a second after TPC-C | 8,904; 9,584; 11,003 | 8,498; 8,555; 8,571 |

The last row's loss is expected of N105's fix, under which rows that follow a write to a hot row wait for its last commit. No run has isolated that.
The p99 of 101.9 ms fits one pause of commits of about 0.1 s in a run of 6 s, which look-ups did not share. At f71b300a the three were 6.3, 6.2 and 18.6.
Look-ups at a failover were 25 to 40 ms slower than 0.2.0's in two earlier comparisons, and are not in this one.

The ledger's check passed after every run. These runs have no archive and spill nothing, so they show the cost of neither
[the archive's terms](archive-terms.md) and its scrubbing, nor [the checksums of temporary files](bugs/J4-a-sorts-file-had-no-checksum.md).
