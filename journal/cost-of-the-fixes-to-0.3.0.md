# What the fixes to 0.3.0 cost

## The payment
Release builds of c27b7ebd (0.3.0) and 97c65714 took turns on a virtual machine with 32 AMD EPYC cores, which ran nothing else. No run is left out.

    scripts/benchmark.py --riders 2000000 --storage-nodes 6 --rate 60000 --clients 2500 --warmup 2 --seconds 5 --skip-check SCENARIO

| Scenario | 0.3.0 | With the fixes |
|---|---|---|
| `pipelined-deeper`, payments a second | 533,000, 576,000, 634,000 | 606,000, 625,000, 612,000 |
| The writer's CPU for each, µs | 27, 28, 27 | 28, 27, 28 |
| `open`, p99 in ms | 6.3, 7.2, 6.7 | 6.4, 6.8, 6.6 |
| The writer's CPU for each, µs | 69, 75, 71 | 70, 71, 70 |

Rates and waits are within the old ranges. The whole runs took 2.4% more CPU at the median, and made more payments. The fix of [W13900](bugs/W13900-a-repaired-update-came-after-its-next-calls-now.md) came later.

## Not measured
| Where | Cost |
|---|---|
| Groups | A group runs again where it was repaired, if an update of a busy row reads another column, or a pipelined call meets a later timestamp there. A routine that inserts a child row and then draws an id runs twice. A `lock_timeout` under 0.5 s keeps a session out. A slow call can time out 0.5 s late. |
| Clones and restores | With no moment, a command waits 1 to 2 s on a busy volume, 4 to 8 s on an idle one, and 6 s for a dead source. `verify` reads cached pages from storage too. |
| Regions | A planned move makes five more requests in its pause, and must be repeated if it is interrupted for 10 s. A promoted region lists its former source's archive each second, and an idle standby logs a batch every 2 s. |
| The gateway | A move reads the metadata store once, and ends its session after 10 s without that. A move between regions ends all sessions. |
| A rolling upgrade | Queries do without indexes on zones, domains and users' functions. If such an index differs, writes to its table wait until the last node is upgraded. A cluster of 0.2.0 must be stopped. |
