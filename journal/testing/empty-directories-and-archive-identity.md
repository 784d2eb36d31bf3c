# Empty directories and the archive's identity

A model that had not written [either](../empty-directories.md) [change](../archive-identity.md) tried them as an operator, with real processes on a crowded machine. Each case ran once.

## Finds
1. [W8450](../bugs/W8450-an-upgraded-cluster-waits-for-its-own-archive.md): after a reboot, an upgraded cluster did not open, and `status` named only a command that gives commits up. Mended.
2. [W8451](../bugs/W8451-init-archive-initializes-another-cluster.md): `init-archive` on another cluster's archive reported success, for that cluster. Mended.
3. One disk that is restored to a copy from before a reboot pages `DiskSetAside`, though all six answered and nothing is lost. On 24123688 it stayed healthy. This is the stated cost of [W3101](../bugs/W3101-ruined-journal-is-erased-with-no-alarm.md).
   To exempt a cut that all six answered would undo that fix, since all six answer in its history too.

## Upgrades
Each cluster had six storage nodes and an archive in a directory. It was stopped or killed, with and without its local marks, or upgraded node by node. The table is of the mended build.

| Made by | Run by | Opened unaided | Archived unaided |
|---|---|---|---|
| 24123688 | `up` and `start` | 5 of 5 | 5 of 5 |
| 24123688 | `node --config` | 5 of 5 | 5 of 5 |
| 0.2.0 | `up` and `start` | 5 of 5 | 5 of 5 |
| 0.2.0 | `node --config` | 3 of 5: not after a reboot | 0 of 5 |

In the last row `status` named `init-archive`, which was enough. All twenty then had one timeline, passed `backups --verify`, and restored every row. Four archives were also restored as the earlier release had left them.
One more cluster of 0.2.0 took 480,000 rows and a failover in the 98 s before `init-archive`. Its archive then had one window, and a restore to a moment of that time was right.
`checks/upgrade/from_release.py` passed from 0.2.0 with no new command, with six storage nodes and 24,873 transfers.

## What held
| Case | Outcome |
|---|---|
| Three disks are emptied in turn under a live writer | Each is replaced unaided |
| A zone and a node are wiped, with and without the writer's death and those machines' reboot | Healthy again unaided |
| `audit run` with `lose-zone-and-node`, `hide-last-commits`, `lose-kept-batches`, `starve-learners`, `old-disks` and `kill-everything` | Passed |
| The disk is mounted again just before `declare-lost`, or as it starts | The command refuses, and the cluster is healthy |
| The disk is mounted again after `declare-lost` | It is set aside and pages, and every row is there |
| `init-archive` is repeated, with and without `--new` | Nothing changes |
| `restore --archive` names a new directory | The new cluster archives unaided |
| versitygw | It is archived to, and restored from |
| versitygw behind a proxy that makes every put overwrite | It is refused, and `status` says why |
| The outside checker's `restart-all`, `old-disk`, `old-disks-three`, `old-metadata` and four `power-cut*`, with seed 988505846 | Passed. `old-metadata-three` ended `OPEN` on W211 |

A cluster that is stopped, and loses a zone and a node meanwhile, waits for an operator, as it did on 24123688.
The cases of this section ran on the build before the two fixes, which touch no rule for disks.

The model check gained `empty_directories.rs`. It finds the loss if an empty directory is taken for a lost disk, and none otherwise.
