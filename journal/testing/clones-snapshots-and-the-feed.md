# Clones, named snapshots and the standby's feed

These ran on real processes on one crowded machine, with a release build of 8fb14924.

| Tried | Found |
|---|---|
| Three generations of clones, the first of a parent under load, each with a cache of 12 MB and two replicas. For 30 s each took pipelined payments with random keys, its ancestors' keys again, large updates, index builds and dropped tables, while replicas were read. Writers and storage nodes were killed, and two disks emptied. | No wrong row and no key taken twice. Each began with its parent's digests and passed `verify`. The third was [slow](../bugs/W9772-a-cold-clone-is-slow.md), so it got little of that work. |
| A restore of the third clone's archive | The same digests, and `verify` passed |
| A retention of 20 s, with the first two clones' snapshots dropped in the parent's archive | The third still read whole once its batch had expired |
| A snapshot of a parent that runs release 0.2.0, cloned four minutes later with a retention of 5 s | Whole |
| Earlier releases on a clone's archive | [W9770](../bugs/W9770-an-earlier-release-restores-half-a-clone.md) |
| Reading the race of a snapshot with expiry | [W9771](../bugs/W9771-late-snapshots-vouch-for-each-other.md) |
| `clone --config`, killed and run again, and aimed at its own parent | One snapshot, and a refusal that left none |
| A clone's disks filled by payments, and by 200 scattered updates that commit at once | Commits were refused, and `DROP` still worked. Under the payments they once stalled for 10 s. |
| A standby with the feed in versitygw, through 12 kills and pauses of writers, leaders and storage nodes, and then a promotion after the source was killed | All 354 snapshots, and the promoted volume, were prefixes. It lacked the last 5 of 31,561 commits. |
| The bucket paused for 12 s | The slowest commit took 29 ms, against 30 ms before |

After the fixes, the first trial was repeated with two generations and a restore, and found nothing. A standby of a clone, and a clone after `rebuild-metadata`, had the clone's digests.

Not tried: real S3, separate machines and power cuts. Slots and subscriptions were left to the existing test.
