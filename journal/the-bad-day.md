# The bad day

**Decision.** [`scripts/bad_day.py`](../scripts/bad_day.py) has one timeline, and each machine plays its own part of it by the clock. On one machine the same
commands run in a network namespace for each. The report is made afterwards, from files.

**Problem.** The faults of the brief had been tried one at a time, on new ledgers and without gateways. Separate machines can only be told to start a program,
so no script there can reach another machine to break it.

| Option | Verdict |
|---|---|
| A scenario of `faults.py`, and a list of commands for separate machines | Two scripts, of which the costly one would never be rehearsed |
| **One timeline, and namespaces in place of machines** | The small run gives the same commands as the large one, with TLS, etcd and an S3 server. It needs root |
| Each machine finds out who the writer is | Not needed. A switchover before the day puts the writer in the first zone, and the report fails if it was not there |

A fixed timeline cannot wait for anything, so a fault may come while the last is still being repaired. The report fails if any machine acted over a second late.
The lost zone is paused, since a killed process closes its connections and a lost machine does not. Its kernel still acknowledges packets, which a lost one would not.
Each machine adds its histograms up by interval, so that a p99 is of all clients' waits, and the results stay small.

## The first runs
These are of 8beeb251, on six cores of a machine whose load average was 80 to 230. So **the p99s say nothing of the product**: they were 25 to 154 ms
outside the faults' own intervals in the first run, and seconds in the second. There were 1,000 payments and 1,500 look-ups a second, a million past payments, caches of 4 MB and intervals of 6 s.

| | 9 storage nodes | 12 | Target |
|---|---|---|---|
| Commits stopped: the writer's zone is lost, s | 1.55 | 1.70 | 2 |
| A disk turns slow | 0.11 | 0.16 | 2 |
| A node dies | **2.14** | **2.39** | 2 |
| The zone returns empty | 0.13 | 0.27 | 2 |
| The most that a replica took to show a payment, s | 0.11 | 0.54 | 1 |
| The longest look-up while the zone was lost, s | 4.2 | 6.0 | |
| Acknowledged payments, all of which were found | 195,700 | 195,455 | |

- **A node that dies while a zone is out stops commits for over 2 s, though every standby is ready.** That is [the grace before a standby is seated](standbys.md), so this build cannot meet the target.
- **Look-ups wait for a silent replica** until their client gives up. The gateway left such a node only after 10 s.
- **A slow disk that has been drained is called well once it is idle.** In the first run it was found slow again 9 s later and drained again. Meanwhile the payments' p99 was 154 and 117 ms, against about 50 before and after, while that of look-ups did not rise. We saw this once.

A third run killed the zone, with 300 payments a second and intervals of 3 s. Commits then stopped for 0.23 s at its loss, and for 1.9 s when the node died. The report was shown to fail on results with a payment or a fault taken out.
These runs came before any on separate machines.
