# The checks of 1132dd57

A model that had written none of the product ran these on a release build, with fresh seeds. The machine's load average was 70 to 260 throughout.

**Result.** No commit was lost, no answer was wrong, and no failed check of the product was run again. The faults that turned up were in the checks and in one document.

| Check | Result |
|---|---|
| The 131 scenarios, and five without local marks | 135 passed, and `old-metadata-three` met W211. Together they took 11,500 s. The last 95 ran through `cluster_rig` |
| The record | Seven runs passed: plain; with a gateway; twice with groups and a standby too; three times with a clone. The doctor caught every case, of 42 to 54 a run |
| Rolling upgrades from 9a1d0d8e and 24123688 | Passed |
| Upgrades of a killed cluster, from those and from f064343c | Passed |
| `checks/install/run` | The package and the tarball passed. `cargo` was not run, for lack of cores |
| 3,000 seeds: 1,500 from 61,000,000, 500 from 1,061,000,000, 300 from 961,000,000, 150 each from 361,100,000 and 371,100,000, 200 each from 381,100,000 and 391,100,000 | All passed, in 4,400 s of CPU. So 5,000 take about two hours of one core. Another 200 with stand-ins passed on the merged tree |
| The 82 planted bugs | 52 were caught. **Patch 06 applied, but did not compile.** It is fixed, and it and the other 29 compile, but were not hunted |

## What the record lacked
**Swept deletes.** The owners make large deletes, so we took the sweep for covered. But the server sweeps no table that is published, and the record publishes all the owners' tables.
So no sweep of a delete or an update had ever met a fault there. [New clients](../checks/record/workload/sweeps.py) have a database with no publication. A profile of the writer under them shows the sweep's loop.
It does not tell deletes from updates, and no bug was planted in that loop.

**A clone.** We did not write a second checker. The clone's first state goes into the parent's record as a restore's would. Its own record then begins with the parent's attempts that this state has,
and the usual rules apply. So a leak in either direction is a `phantom`, with no rule of its own.

The clone names its moment with `--to-time`. The manual said that a clone with no moment has every acknowledged commit. By the code it waits at most 5 s, and not at all for an archive that has been silent for as long.
It then begins at the archive's end. Promise 167 now says so.

## Hunting the planted bugs
The old runner built one bug after another from a fresh copy, and ran seeds until three had failed. It left out the bugs that name a test.

| Option | Cost |
|---|---|
| The `edit` profile | The same as `quick`, since the simulator has neither of the crates that it leaves unoptimised. Not tried |
| A build from nothing | 16 minutes of CPU |
| A copy that keeps its incremental build | About a minute of CPU for a bug in the engine |
| A copy of that copy | It seemed to build from nothing again, and we stopped it. We guess that the compiler's cache holds only at its own path |
| The same, mounted over the first copy's path | 22 to 96 s for its first bug, on the crowded machine. Chosen |
| A named test | Its suite's first build takes over five minutes of CPU, so one copy takes all the bugs of a suite |

Most bugs fail within 40 seeds, so building costs more than hunting. The seed that catches a bug must now pass without it.

**Patch 46** had failed two of 4,000 seeds, so a hunt would miss it about one time in seven. We stopped its hunt after six minutes. It now names a unit test, which fails with it at once and passes without it.
That no longer shows that the simulator can find it. No second reader has checked this change, that of patch 06, or the new runner.
