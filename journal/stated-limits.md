# Bugs that are limits

A review called five open bugs impossible to fix, and three standard. Each verdict was checked by reading the bug's entry and its test again, and by looking for an input that differs between the harmful history and an ordinary one. No cure was built.

| Bug | The ordinary history with the same inputs | The nearest cure, and why it fails |
|---|---|---|
| [V3](bugs/V3-old-disk-in-the-same-boot.md) | A machine was paused while a zone, a node and the writer were lost | A fourth reply. P1 requires that history to open on three |
| [W150](bugs/W150-one-old-disk-that-fits-its-local-mark.md) | Every process was killed while a zone was away | A fifth reply, which makes kills alone need an operator |
| [N101](bugs/N101-a-disk-that-was-declared-lost-or-adopted-away-loses-commits-if-it-returns-with-old-metadata.md) | Four processes restart while a zone is off | Have `declare-lost` revoke the machines' local marks. The command is for machines that cannot be reached |
| [O1](bugs/O1-copy-erases-the-original.md) | A machine returns at a new address | Ask for `adopt` at each new address, which stops ordinary starts. Nothing is lost until the clone is discarded |
| [W220](bugs/W220-condemned-disk-that-cannot-speak-for-its-commits.md) | A journal is ruined after a power cut that lost nothing | Raise `CommitsLost` after an unproven cut. The node knows only that commits may be lost, which is what `DiskSetAside` pages with |

"Impossible" means here that no rule keeps the commit and also opens unaided in the ordinary history. For W150, N101 and O1 waiting is a possible design, with that price.
The five are one limit, which [the failure model](../docs/guarantees.md#the-failure-model) states. Their expected failures in the crates stay, as tests of where it lies.

[N132](bugs/N132-a-slot-is-lost-while-disks-have-room.md) and [N133](bugs/N133-an-outage-of-the-archive-leaves-a-gap.md) follow from finite disks and the promise that no commit waits for a consumer or the archive.
[N111](bugs/N111-an-archive-is-readable-by-default.md) follows from a key's having to be kept outside the cluster. They are stated on the pages for replication and backups. The scripts of N101, N111 and N132 are deleted.
