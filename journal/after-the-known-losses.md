# The checks and costs after closing the known losses

This records the state of e671fbb5, which has [the gate for upgrades](upgrade-gate.md), [failing back](failing-back.md), [locales](locales.md), [slow voters](slow-voters.md) and [sick writers](sick-writers.md).

## What the changes cost
24123688 and e671fbb5 ran in turn, three times each, on one machine with 32 cores of an AMD EPYC, as release builds. Each cell has all three runs.

    scripts/benchmark.py --riders 1000000 --lookups 20000 --seconds 6 --up='--archive file://DIRECTORY' steady flat kill

| | 24123688 | e671fbb5 |
|---|---|---|
| Payments a second from 600 plain clients, flat out | 77,417; 127,739; 125,323 | 74,786; 63,203; 125,160 |
| Cores that the host withheld meanwhile | 3.6; 0; 0 | 4.1; 5.2; 0 |
| The writer's CPU for each of those payments, µs | 126; 94; 95 | 126; 126; 99 |
| Storage's CPU for each, µs | 43; 28; 29 | 37; 44; 30 |
| Payments' p99 at 60,000 a second, ms | 22.7; 11.1; 9.2 | 17.0; 24.8; 6.4 |
| Cores withheld meanwhile | 1.6; 0.9; 0.6 | 1.6; 5.7; 0 |
| Payments' p99 in a run whose writer is killed, ms | 631; 676; 569 | 758; 717; 610 |

The rate follows the withheld cores, and the new code had only one run without any. That run had the old rate, with some 4% more of the writer's CPU. One run cannot show a cost so small, nor rule it out.
Every run's ledger was right.

## What was run
| Check | On | Result |
|---|---|---|
| 500 fresh seeds of the simulator, from 94700000 | The same product code | All passed |
| Eleven scenarios of `checks/promises`, on lost zones, a killed writer, slow disks and standbys | The same | Ten passed, and `slow-links` failed |
| The first 69 scenarios of `checks/promises`, seed 384839399 | The same | 67 passed, and two met the open waits W211 and N115. Eight of the 67 were first cut short by a time limit, which left broken records, and were then run whole |
| The record of requests under random faults, seed 252572 | An earlier merge, without the last fixes of slow voters, the gate and resends | Passed |

`slow-links` failed on seed 280193086 because `status` twice took 4.1 s. It lost nothing. It had been pinned to five cores of a busy machine, and etcd stalled at the same moments.
One more run of that seed, without the pinning, passed. That fits starvation, and does not prove it. The whole of `make check-promises` and the planted bugs were not run.

## Sick parts that are still as they were
- Look-ups still stop after the writer's zone and a node are lost, until every fourth copy is whole. No change to R7 and R10 was modelled.
- A storage node still cannot start while the metadata store is down.
- While a zone is out, one more dead node still stops commits for 2 s. [Three voters in each zone](lending-seats.md) cured that, and lost on availability.
