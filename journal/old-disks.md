# Old disks: how many replies, and how to keep doubt rare

**Problem.** A disk that restarted while no writer watched may have been put back to a copy that passes its recorded mark. Recovery cannot
tell that from a disk which is intact. It asked for four replies if any was *doubtful* so, which allows for one old disk. Two lost commits
([V9](bugs/V9-two-old-disks-lose-commits.md)).

## The rule
A commit is on four of six copies, so *r* repliers include at least *r* − 2 that acknowledged it. It is lost only if all of those are old.
With *d* doubtful repliers, of which at most *k* are old, *r* ≥ 3 + min(*d*, *k*) is therefore enough. We take *k* = 2. The argument does not use the
recorded marks, so it holds however old the metadata is. After a rebuild every disk is doubtful. `vouch` takes a disk out of *d*, for one boot.
`rules/doubting.rs` tries every fate of six nodes against the shipped `Recovery`.

With several doubtful repliers, recovery then waits 3 s for the sixth. A claimant may now be stuck with four copies, so a replica that reaches five takes over from it.

## Local marks
The rule alone would make `kill -9` of everything, with a zone away, wait for an operator. But a machine that stays up can remember what its
disk cannot be trusted to. After each fsync, and before any reply, a node writes a *local mark* to a file in memory: its boot's number, its
journal's position with the boot that wrote that frame, and the generation of its orders. The next process compares the disk with it.

| It finds | The disk is | Because |
|---|---|---|
| The mark of the boot just before, and the disk at it, or beyond it in frames of those boots | As good as it was in that boot, among four replies | Nothing was acknowledged above the mark. |
| The disk below the mark | Old. It has no vote, and is not counted in *d*. | It has lost something that it synced. |
| No mark, a gap in the boots' numbers, or another copy's frames | Doubtful | It may have acknowledged more elsewhere. |

Three things make that sound.

- **A restart must not launder doubt.** A rebooted machine writes a fresh mark for whatever disk it has. So the node only reports for how many boots the disk
  has been whole, and the holder believes it only if that span includes a boot which a writer had checked. The recorded mark keeps that boot's number.
- **The disk may have run elsewhere,** or on this machine with no mark. Each start is numbered through the metadata store, so that leaves a gap.
- **The mark is never put back.** It is on a tmpfs, under a checksum that is seeded with the kernel's boot id and the folder's path. If it cannot be raised, the
  process ends before it replies. If it vanishes, the disk is merely doubtful.

An old disk is not erased, since the mark may be the mistake, and the disk may be the last copy of older commits. Its slices can still be copied. It votes again once a
writer has checked it: that writer's cut was made without its vote and is on four copies, and the writer remembers all that it has acknowledged since.

A copy of a folder at another path has its own mark, so it is doubtful and does not disturb the original. Another user of the machine can make the directory first.
The node then refuses it and runs without a mark, which costs only availability. Forging a mark takes the node's own user, who can as well write its disk.
The mark is written with `pwrite` and not through a mapping: that is one system call beside an fsync, and needs no `unsafe`.

**The model** (`model/restarts.rs`) runs one disk on two machines through kills at each step, power cuts, swapped copies and restored metadata, with the shipped
`LocalMark` and `Roster`. A disk that is taken for whole must have every frame that a commit rests on, and kills alone must cause no doubt. It broke
the first design, in which the holder recorded a boot as checked once its machine had spoken for it: under old metadata the next boot could take the same
number, and inherit that. Now each report is judged by what it says itself. The model then found that a reused number did harm without
local marks too ([W1](bugs/W1-two-boots-with-one-number.md)).

## Three old disks: tried, and undone
We built *k* = 3 too, and ran the outside check on both builds with `LEDGERLINE_MEMORY_DIR=none`, so that every restart looked like a reboot. Each scenario ran once, with seed 1, on six storage nodes.

| Scenario | 3 + min(*d*, 2) | 3 + min(*d*, 3) |
|---|---|---|
| `restart-all`, `power-cut`, `old-metadata` | Pass | Pass |
| `old-metadata-three` | **Loses 2,269 transfers.** With local marks it passed then. It now loses nothing with them, but fails by waiting for `vouch` ([W211](bugs/W211-three-intact-disks-waited-for-a-fourth.md)). | Passes |
| `power-cut-dead-disk`, where nothing is put back | Passes: writes resume in 4.4 and 4.9 s | **Waits for `vouch`** |
| `old-disk`, where one disk is condemned by its mark | Passes | **Waits for `vouch`** |

The last two cannot be mended under *k* = 3. Take a power cut in which one disk dies. Now take a commit that reached that disk and three others just before the cut, and put those
three back. Recovery reads the same bytes from five disks and from the metadata in both, and no machine remembers anything. So a rule that keeps the commit in the second
waits for ever in the first. Nothing can be recorded beforehand, as a power cut gives no notice. Only a write for each commit to something that can be neither put back nor lost would tell them apart. A power cut that
kills a disk is an ordinary fault, so *k* stays 2.

Those bytes are the same only if the copies are put back in place. A copy in a new folder has a new time of birth, so *k* is 3 where two
such folders reply, which no power cut brings about ([W470](bugs/W470-three-copied-folders-lost-commits.md)). So has a new journal file in the old folder
([W620](bugs/W620-files-copied-into-the-old-folder.md)).

## What still stood
The argument above takes a silent node for a dead disk. [Waiting for silent nodes](silent-nodes.md) has since mended the first of these.

- **Three old disks on rebooted machines,** as above, unless two are in new folders or new files. Four cannot be noticed by any rule, except by local marks.
- **Two old disks, if one fits its local mark.** That takes a stay on another machine that old metadata forgets, or a virtual machine that is put back with its memory. One such
  disk is allowed for, as disks that are cleared only by their marks need four replies ([W150](bugs/W150-one-old-disk-that-fits-its-local-mark.md)).
