# R9, R13 and R16 as they stood in 0.1.0

The text of commit f064343c. Each bug had added a sentence, until R9 had 661 words and R13 730, where no other rule passed 170.
[The design](../docs/internals/design.md#what-recovery-believes) has the rules that replaced them. The watch over the store is gone, and most of the mechanics of marks, boots and copied folders still hold. A *holder* is now a leader, a *newcomer* a learner, and a *seat* a member.

- **R9** A disk that is empty, older than its mark, or damaged below its mark does not vote,
  acknowledge or serve reads. A node is named by its disk, so an empty one is a stranger with no
  seats; an old or damaged one is condemned for good, and starts again as a stranger. Its segments
  are replaced under R8, on the same machine if that suits (`journal/a-node-is-its-disk.md`).
  The mark is the node's highest acknowledged journal position, with the boot that wrote that frame. Two copies of
  a disk count their frames alike, so a disk passes only if its last frame is of that boot, or of one that was admitted since the frame was first counted on. The
  writer records marks about once a second, and with every cut and membership change. A node checks
  its mark and the epoch at start, before anything else. Its acknowledgments carry a boot id and its
  journal position at boot, which the live writer checks against what it remembers; until then the
  node writes nothing, so that it cannot grow past what it lost. Until recovery has found a cut it admits no boot and counts on none,
  so old copies that answer in vain do not condemn the disks that went on from them. A condemned disk is given up only when three other
  voters of each of its groups answer, and one of them has the slices that it knows to be durable, by whatever parts of it are whole.
  Its files are erased only if the volume has its later slices too. Otherwise they are *set aside* beside its successor's, and only its layers make way for repair, if the volume is shown to have those.
  A machine can be put back without a boot, so every reply is held against the mark that the claim
  read, and an acknowledgment of a new round against the earlier ones.
  A restarted node that no live writer has checked might have lost its last second, and is *doubtful*. In recovery a
  group with *d* doubtful repliers needs 3 + min(*d*, 2) replies, so two old disks lose nothing, with old metadata or without. It then
  waits for the rest of its six: 200 ms if *d* is 1, and 3 s if it is more. If enough can never come, recovery says which nodes
  it waits for, and an operator can vouch for the disks by a command.
  A folder is a copy if it has a new fingerprint, or if its disk's journal has a new inode generation, or, failing that evidence, a new fingerprint.
  It says so in every boot until a writer has checked one. Two such among the doubtful raise the 2 to 3,
  so that three old disks lose nothing either.
  Doubt is kept rare by a *local mark* in the machine's memory, which a node raises after each fsync and before it replies. It outlives the
  process, but not the machine's boot. A disk that has reached it in every boot since a checked one, with no boot elsewhere in between, is not
  doubtful. But a machine's memory can be put back too, and old metadata can hide a boot elsewhere, so a group with such disks needs four replies. One that is below it has no vote until a writer has checked it or an operator vouches, and is never erased for that alone
  (`journal/old-disks.md`).
  Where a hypervisor counts loads of snapshots, a node reads that counter before it takes requests and before each report or acknowledgment. A change ends
  the boot, and a local mark from before it clears no doubt. That has not been tried on a hypervisor.
  A torn journal tail above the mark is simply dropped; a bad frame followed by frames from a later
  fsync is damage. A bad block of a layer is rebuilt from parity, or else its layer is fetched from a
  peer. Neither costs a vote.

Stated limit: three disks of one group, all rolled back by less than their marks' age on machines that have rebooted, while the writer
is lost as well, look the same as a power cut. Marks age while the metadata store is down.
Two are enough if one of them fits a local mark that is as old as it is (`journal/bugs/W150-one-old-disk-that-fits-its-local-mark.md`).
One machine is enough only if it is put back with its memory, and all three other copies of a commit are then lost or
cut off until one is replaced. Without such a counter, no rule can tell that from the loss of a zone and a node (`journal/bugs/V3-old-disk-in-the-same-boot.md`).

- **R13** The metadata store never goes backwards, and a cut is never below a durable point. A node that
  sees either has met a restore from an old copy. A database node that finds the store behind what it
  recorded, or behind what storage nodes have seen, neither writes to it nor claims; commits go on.
  A claimant that hears of a later layout than it claimed on gives up, and counts nothing from that node.
  Recoveries change the layout too, so until one records a cut the store also keeps the version that the first of them found.
  Three replaced nodes may agree with an old copy. So if the store has restarted since a writer confirmed it, and the claimant has not
  watched it since it last heard a writer, a group needs four replies or an operator's word. A disk that was put back
  has forgotten the change, so one that is known to be old is not among the four, and if any is doubtful it takes five.
  Nor is a voter whose newcomer is silent, since the seat may have changed hands, and for that reason the cut takes in the newcomers' slices too. A holder that has not watched it
  either writes nothing to it without a lease, and soon leaves its epoch. Keys that are written back count as a restart, and so does a missing confirmation. An operator's word is taken back once a writer has opened on it,
  and speaks for the store only until that restarts or has its keys written back.
  A writer counts as heard only once its map has come too, and a claim that rests on the watch is held against that map.
  A watch speaks for no value whose layout, leaving out the changes of unfinished recoveries, is older than one that the node has learnt of. A store that names a successor renews no holder's watch.
  An operator's word for the store counts only if the holder has read it since its claim landed.
  A replica that finds the store old loses its watch, until it hears a writer or finds the store confirmed.
  A node may be cut off just before seats change, and keep its watch. So no later batch of that group is reported durable until four of the former voters know of the change,
  or every registered database node has the new map, or the store is still current when such a watch has lapsed. A successor that has not known the seats for that long waits likewise.
  A look at the store, like a lease, counts from when it was asked for.
  Until its first confirmation, a store that was given a new, rebuilt or put back volume bears a mark with a random label. The volume's value names
  that label and the store's incarnation, and later claims inherit the name. So the mark speaks for no other value, and for none once the store restarts.
  Confirmations, and a watch until it has heard a writer, likewise speak only for values with that name. A new volume that could make no mark is named by its maker's nonce.
  A replica does not hear a writer whose cut is missing from its map, if that map is as late as the writer's.
  A watch also ends when a wall clock, the node's own or a storage node's, shows that the node's time stood still.
  A restore can make an epoch's number be used twice, so database nodes know a claim by its nonce too. A
  holder steps down when the store names another, and a node that has followed a history which forks stops.
  A store that is split in two can grant one epoch twice at once. So a storage node serves only the first claim that it hears in an
  epoch, until a cut names one, and takes no later epoch from a sender that lacks some of its cuts. A claimant that meets a rival
  gives up unless it soon has a cut. No etcd endpoint is used that is not one cluster with the others.
  A storage node that was told a durable point which the history annuls keeps its disk as it is, serves
  nothing, and reports the loss until an operator acknowledges it. A restore that no reachable node
  contradicts cannot be refused ([limits](../docs/guarantees.md#where-commits-can-be-lost), `journal/lost-commits.md`).

- **R16** A name belongs to one process. A node that starts at another address than its name last had asks
  there first, and stops if its name answers, unless its own disk is empty and the other no longer hears the writer.
  Silence proves nothing, so four more rules keep a copy from harming the original.
  A disk remembers its folder's fingerprint, and with both a new folder, or a copied journal, and a new address it starts only on an operator's word.
  An inode's number stands in if there is no fingerprint. A copy whose embedded store has a new address too is a cluster of its own, and exempt.
  A disk that has moved and fails its check starts afresh, but does not condemn its id. No disk is given
  up, on anybody's word, until the other copies can do without it (R9). And while a disk answers the holder, the
  holder neither follows its id to a new address, nor gives segments to another disk of its name.
