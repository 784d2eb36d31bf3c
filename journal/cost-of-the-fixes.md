# What the fixes since 0.2.0 cost

**Payments cost the same. Look-ups wait about 40 ms longer at a failover, which has not been traced.**

0.2.0 (9a1d0d8e) and 63c9fdc9 ran in turn, three times each, on one idle machine with 32 cores of an AMD EPYC. Each cell has all three runs.

    scripts/benchmark.py --riders 1000000 --lookups 20000 --seconds 6 steady flat kill

| | 0.2.0 | With the fixes |
|---|---|---|
| Payments a second, flat out | 118,213; 123,389; 125,561 | 125,549; 127,590; 125,962 |
| Payments' p99 at 60,000 a second, ms | 18.4; 6.2; 8.5 | 6.7; 6.4; 7.0 |
| Look-ups' p99 beside them, ms | 9.7; 3.3; 4.4 | 4.0; 3.9; 3.6 |
| Payments' p99 in a run whose writer is killed, ms | 627; 610; 635 | 619; 582; 631 |
| Look-ups' p99 in that run, ms | 63; 65; 57 | 98; 107; 98 |

The ledger's check passed after every run. These runs have no archive and spill nothing, so they show the cost of neither
[the archive's terms](archive-terms.md) nor [the checksums of temporary files](bugs/J4-a-sorts-file-had-no-checksum.md).
