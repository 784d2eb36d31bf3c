# A long snapshot keeps one version of each changed page

**Decision.** Nodes tell storage the gaps between the points that they hold, and flushes and merges fold inside each gap. A layer records
the points that it has lost. Storage counts the old versions that it keeps, and the writer ends the oldest snapshot once both that count and the log since the snapshot pass `snapshot_log_mb`.

**Problem.** Storage folded nothing above the oldest read point, so a snapshot cost all the log after it. A payment logs 240 to 270 bytes. At 60,000 a second
the default limit of 16 GiB ended every snapshot after 18 minutes, in which a scan read 4% of a ledger of 4 TB.

| Option | Disk | A cold page | Verdict |
|---|---|---|---|
| Raise the limit | 55 GB an hour on each copy, by arithmetic, and merges that fold nothing | As usual | It grows with the log, and not with the job. |
| Read old pages from the archive | None | One request for each of up to 160 parts. [The read-only node](restore.md), which does just this, took 0.24 s for a row and 8 s to count a million payments, with S3 50 ms away. | Not built. It needs an archive without a gap and its keys on the database nodes, and a row takes a fraction of a second. |
| Freeze the layers at the pin, and merge only above them | The whole segment as it was, with its dead versions | As usual | Not built. A pin is known to be long only after layers have been merged across it, and each copy cuts its layers elsewhere. |
| **Fold between the pins** | One version of each changed page, for each pin | As usual | Chosen. It is how LSM stores treat snapshots, and the blocks' format is unchanged. |

## Measured
`scripts/long_snapshot.py` updates the same million rows again and again, under one snapshot on a replica. The table's pages take 21 MB, and a pass logs 22.
These are single runs of `quick` builds on a crowded machine, each cut off by a limit on time. Figures are MB of layers, for one copy.

| Passes | 2 | 4 | 5 | 10 | 20 | 30 | 45 |
|---|---|---|---|---|---|---|---|
| No snapshot | 54 | 53 | | | | | |
| Before | 61 | 127 | 154 | | | | |
| **Now** | | | 86 | 78 | 79 | 85 | 79 |

Storage counted 21 MB as held throughout, while the log since the snapshot grew to 984 MB.
Beside payments for 200,000 riders, a snapshot held 0.6 MB after 181 MB of log, and `check.sql` then gave what it had at the start. **No snapshot was held for hours, or on a large aged ledger.**

## Why a page is right or refused
- **Safety is local.** A read names its group's last slice, which is before the pin and so inside the gap that the leader named. A layer therefore records not that gap, but the range from the first
  item that it dropped to the last base that replaced one. Both ends are slices of the group, so the pin's slice is outside.
- **A merge folds by the union** of the gaps that it was told and those that its segment has. A pin inside a stored gap is thus ignored. Otherwise overlapping layers would give it records with a hole among them.
- **Gaps only add up,** as the floor only rises. So they need no order and no disk, and go only with the full heartbeats. A new writer names none for 10 s, until every replica has had time to speak.
- **The archive needs every record,** so no gap reaches past its last manifest. A layer's `folded` still means that all later records are there, and the archiver is unchanged.

## The bound
| What is counted | Against |
|---|---|
| Distinct pages changed since the pin, by the writer | Work for each record on the commit path. It is lost at a failover, and charges 8 KB for a leaf that gained one row. Not built. |
| Only what storage measures | A merge must meet both versions, and a full disk may not merge. Nor does it say whose they are. |
| **The lesser of that and the log since; the log alone while a disk is full** | It ends no snapshot sooner than before, unless the writer has skipped log since. That one is charged all that storage holds. |

The count is in the manifests, so it survives any failover. That made needless the tally of log in page 8, and the replicas' own ending of snapshots ([W164](bugs/W164-skipped-log-was-counted-by-nobody.md)).
A version that no merge has met with its successor is not counted. It is within the dead space that [merges allow anyway](merge-policy.md), but that is in proportion to what is alive, so the disk can grow by twice the count.

## What went wrong
- **A failover ended a snapshot that was within its limit.** The log of the new writer's first 10 s was counted at the moment that it was let go. Storage must now be over the limit for 3 s before each snapshot is ended.
- **Wrong guess: that two pins would be counted as two versions.** The bottom layer held both, and the one upper layer never grew enough to be merged with it.

## Limits
Messages name the 16 widest gaps, so with more long snapshots the log between the closest is kept, and counted. A replica that is silent for 10 s still loses its snapshots.
A table that is dropped under a snapshot is rewritten once for nothing, and then counts in full.

## Tests
`pins.rs` and `the_same_holds_while_pinned_points_come_and_go` in `crates/storage/tests/node`, and `snapshots.rs` among the simulator's scenarios. The seeds' page client now also
reads at points that it has let go. Planted bugs 80 and 81 each failed 3 of the first 136 seeds.
