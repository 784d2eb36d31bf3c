# Regions, backups and upgrades under faults

A model that had not written the code tried 0.3.0 on real processes, with four cores of a busy machine. It found [W13200](../bugs/W13200-a-source-that-was-down-two-hours-forgets-its-standby.md), [W13201](../bugs/W13201-a-standby-without-its-metadata-store-gives-its-leader-up.md), [W13202](../bugs/W13202-a-stopped-subscription-wakes-after-a-move-back.md), [W13203](../bugs/W13203-a-snapshot-that-lost-its-record-vanished.md), [W13204](../bugs/W13204-stopping-all-database-nodes-left-commits-out.md), [W13205](../bugs/W13205-the-old-region-writes-until-its-whole-backlog-is-archived.md).

## What held
- **Two regions, each with an etcd, on encrypted S3:** 50 planned moves with `rejoin` under 135 faults. Those were killed and paused leaders, zones, whole regions and etcd, links to the store that hung, were reset or lost replies, and single processes' clocks stepped by up to 5 minutes.
  None of 84,717 acknowledged commits was lost, and none of 15,533 reads was torn or went backwards. The regions ended equal, `verify` and `backups --verify` passed, and all 25 kept snapshots were whole.
- **Object Lock:** 29 of those moves ran on a versioned bucket with a compliance retention (versitygw), with merges, the feed and snapshots. No log expired in those runs.
- **Rotation of the archive's key and URL,** there and back, on 9 nodes under load with switchovers. All 18 waits passed, and none of 1,972 commits was lost. 18 restores to a time were exact, and the other archive refused each of those times.
  For about 1.5 s at each change neither archive could restore; on a large volume that lasts until the new bases are written.
- **`restore`, `restore --follow` and `clone` with `--config`:** 36 runs in which the command, nodes and etcd were killed and disks wiped. All ended healthy with the right digest.
- **Upgrades:** from 0.2.0 with an encrypted S3 archive and the embedded store, with nodes going back and forth: none of 1,251 commits lost, and 9 restores to a time exact. From both earlier builds while a standby followed, and then a planned move: none of 2,366 lost.
- **Duplicates** of 216,000 random keys with a 4 MB cache were all refused, after three moves and in a restore.

## Leads that there was no time for
- By reading, a hold is dated down to the hour and renewed hourly, so "a day after it last ran" (147) can be 22 hours.
- By reading, `check_upkeep` checks only that manifests can be read. If merges keep failing, history is lost after 3,600 manifests as in W11305, while the runbook says only that the store grows.
- By reading, a new storage node answers an old writer's recovery with `ClaimedEnd`, which that cannot decode, if a standby has made a claim.
- With a backlog and a slow link that all nodes share, the archive had not caught up with 30 MB after 120 s at 1 MB/s (2 of 2). Late calls are given to more copies, which then time out. My throttle also charged abandoned puts, so this is no find.
- The three steps that change the authority do not mention gateways' certificates.
- Not tried: a store that refuses deletes, a refused second standby's late claim, a snapshot made by root under a strict umask, cuts between a region's own nodes.
