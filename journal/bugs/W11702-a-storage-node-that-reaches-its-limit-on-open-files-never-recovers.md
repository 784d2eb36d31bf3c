# A storage node that reaches its limit on open files never recovers, and is reported as full and damaged

Found by a model testing at the limits.

## How it showed
**Kind:** hang.

**Promise.** A node that was away catches up by itself. The manual names no limit on open files that a storage node needs, and a storage node
gives no warning at its start, as a database node does.

**What happens.** With the default 400 groups and a hard limit of 1,024 open files, one zone is paused up to four times for 10 s under payments. Both its nodes
reach the limit while they catch up, and stay there after all load has ended. `status` calls them "not answering", and once "Disk full", beside "400 with 6 copies".
In one run they logged "a layer of group N cannot be mended" 27 times, for sound layers. A restart under the same limit was stuck again in five seconds.
The volume is left on four copies that work. The number of files also rises with the data alone: nodes that were never paused had 616 descriptors at 0.7 GB.

**It needs** a low hard limit. The units in `deploy/` set a high one, but a node that is started by hand or by `up` has its shell's.

**Shown** 3 times of 3 with this load, and once of once with 2,000 groups and the kernel's default hard limit of 4,096. A load of single large updates with one pause did not reach the limit.
**Control:** with the limit left at 20,000 the cluster is healthy again.

**Cause.** Each copy of a segment becomes a file of its own, and `LayerFile` (`crates/storage/src/layer/file.rs`) keeps up to three descriptors for as long as the file lives: the
handle, the random reader and the parity. Nothing bounds them or keeps some back. Merges and manifests, which alone would free any, need a new descriptor first, and `EMFILE` is retried
for ever as "the disk refuses writes". The false marks of damage seem to come from checks that need a descriptor too, which was not traced.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11702-a-storage-node-that-reaches-its-limit-on-open-files-never-recovers.py) is expected to fail.
