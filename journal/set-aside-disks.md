# Disks that are set aside: one alarm

**Problem.** A condemned disk may hold the last copy of a commit. If its readable parts prove that, it raises `CommitsLost`. If they prove the opposite, it is erased. Otherwise it
was set aside with a mere ticket, and the cluster counted as healthy. So a real loss could go unreported ([W220](bugs/W220-condemned-disk-that-cannot-speak-for-its-commits.md)).

**What failed.** We twice tried to shrink the middle case, by keeping more evidence: a second copy of the durable point, and then an outline of the orders. Each only moved the limit to a disk that
had lost that file too, and two tests were still expected to fail. No number of copies ends that, since whatever is stored can be lost with the rest.

| Option | A loss goes unreported | Needless pages | Cost of each flush |
|---|---|---|---|
| A ticket, and two more small files | If those are damaged too | None | Two more fsyncs, and two more again after new orders |
| Quarantine every such disk | Never | Some, and repair waits for the operator | None |
| Page, and go on with repair (built) | Never | Some | None |

## The rule
A former disk's files raise the alarm unless the volume has shown that it has all that they hold. `DiskSetAside` pages, and `status` is degraded, until an operator removes them.
`manifest-durable` and `manifest-outline` are no longer written or read. Those that a folder still has go with their disk.

Reading the code for "always" found two more silent cases. The files were judged only once the new disk had a segment, which in a large fleet it may never get. And files whose
verdict old metadata had forgotten were left with one line in the log. Both now raise the alarm.

## What it costs
A power cut that damages a disk can page although nothing was lost. Three kinds of damage that the small files could prove to be a loss are now reported as a possible one, and their nodes start afresh
beside the old files. What may be erased has not changed, as neither file ever allowed that.

## Tests
In `sim/tests/scenarios/disks.rs`, the tests named `…reports…` and `…raises_the_alarm…`. Those that tested only the writing and reading of the two files went with them.
`checks/promises` fails if a disk is set aside without the alarm, or without having been harmed.

We forgot the audit, which still waited for health after `damaged-disk`. It failed 2 of 36 runs: the flips had hit the manifest of a disk with layers, and the writer had died at the same moment,
so nothing showed how far those layers went. The audit now does what the outside check does. Only a damaged node may raise the alarm, repair must end while it lasts, and the files are then deleted.
