# Where the documents of 0.2.0 contradicted each other

A model that listed [the promises of 0.2.0](promises-of-0.2.0.md) found 18 such places. Where the product falls short of the stronger statement, that statement stays, and the shortfall is an open bug.

| | Subject | Outcome |
|---|---|---|
| 1 | A large transaction stops other commits | The promise stands. W162 |
| 2 | `DELETE` on nearly full disks | The promise stands. W131 |
| 3 | Which errors to retry, and where | The examples now retry `58030` too, and their guide says when to keep the connection |
| 4 | Early results could be taken back | Mended with N105 |
| 5 | A restored etcd | Nodes no longer erase their disks under newer metadata. For a copy from before 0.2.0 the promise stands. N103 |
| 6 | When the archive's veto lapses | Changed with N125, and stated once, in R22 |
| 7 | The table of waits | It names the two that it lacked, as the bugs K2 and U59 |
| 8 | Past the headroom | New statements are refused, and one that was under way waits. The runbook says which |
| 9 | A right answer or `0A000` | The promise stands. The other errors are in the known issues |
| 10 | Ignored clauses | **Narrowed** to clauses that could change an answer. Refusing `fillfactor` would refuse PostgreSQL's dumps |
| 11 | Rolling upgrades | **Narrowed** to releases from 0.2.0 on, since 0.2.0 is out and cannot talk to 0.1.0 |
| 12 | When a snapshot ends | The runbook was right, and lets a snapshot live longer |
| 13 | A failed concurrent build | It can leave an invalid index, and need not |
| 14 | Tools and lost commits | **Narrowed.** Six commands exist to take an operator's word. False alarms remain bugs |
| 15 | The console changes nothing | Only that of `demo` has buttons |
| 16 | Each issue and promise has a test | Promise 101 names its tests. The README names the open bugs that have none |
| 17 | The number of rules | R1 to R25 |
| 18 | The local mark in a container | The manual says that `deploy/compose` goes without, which is safe and waits more. No engine was at hand to test a change |
