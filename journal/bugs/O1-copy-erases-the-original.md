# O1, O1b, O1c, O2: a copy of a cluster erased or took over the original

## How it showed
- **O1.** An old copy of a cluster's folder was started on other ports, with the same etcd. All nine of the original's
  storage nodes deleted their files, and the volume never opened again.
- **O1c.** With a fresh copy, the writer followed the disks to their new addresses. The original said HEALTHY while
  every commit went to the copy.
- **O2.** A second cluster with the same names and etcd prefix, and empty folders, was given half of the first one's
  segments. When it was deleted, half of the groups had no copy.
- **O1b.** A copy with a store of its own, from `rebuild-metadata`, fenced the original's nodes with an epoch 10,000 higher.

## Cause
Nothing noticed that a name or a disk's id was alive elsewhere. A start at a new address was always taken for a move. An old
copy condemned its id, which was the original's too, and a node that was told so by the writer or by the record gave its
disk up without asking whether other copies stood. The rebuild took the nodes' addresses from the disks.

## Fix
This is the new rule R16 of the design.

A storage or database node that starts at another address than the metadata has for its name asks there first, and stops
if a process of that name and cluster answers. It has then written nothing. The exception is an empty disk whose
namesake has not heard the writer for three seconds, since that is how a cut-off machine is replaced.
It exits with a status that the shipped unit does not restart, or it would take the name at the original's next restart.

The original may be paused or cut off just then, which looks like a dead machine. So the rest does not rely on that answer:

- A disk that has moved and fails its check starts afresh without condemning its id. The id is only superseded, as by an
  empty disk, and is held against its mark if it returns. The holder's own verdict likewise lapses when the id changes address,
  unless the disk went backwards within one boot: such a disk can grow past its mark, so no later check would catch it.
- Every condemned disk waits for three other copies of each of its groups, and copies that are condemned themselves do not
  count. Before, only a disk that had failed its own check waited.
- The holder does not follow an id to a new address while an earlier boot answers at the old one. A claim used to
  follow at once, so a failover handed the seats to the copy. Now the new holder listens for a second first.
- A new disk gets no segments while the last disk of its name answers at another address.

`rebuild-metadata` takes addresses from the configuration. A node that is not listed there has none until it registers.

**A copy of the files needs an operator's word.** If the original is silent to both the copy and the writer, nothing that runs can tell a copy from a move.
But the file system can. A node writes its folder's fingerprint, the time of its birth or on NFS its inode's number ([W254](W254-folder-taken-for-a-copy-of-itself.md)), into the file `origin`. With another
fingerprint *and* another address it stops, and changes nothing, until that file is removed. A new address alone, or a restore at the same address, needs no one.
A journal file that was born again counts as another fingerprint ([W621](W621-copy-with-the-same-inode-number.md)).
A cluster whose embedded store is one of its own nodes is exempt if that store has a new address too, as the copy then has a store of its own ([W471](W471-two-copies-passed-for-moves.md)).

## What remains, and what was tried
A clone of the whole device has the fingerprint too. Take two histories. In the first a machine dies, and its device is plugged into another, which has a new address.
In the second the device is cloned to that machine, and the original stays switched off. Every byte that a running process can read is the same.
So a rule that refuses the clone also refuses the first, in which nothing was copied or put back.

We built that rule too: any new address needs the word. Both runs, of the simulator's scenarios:

| | A new address needs the word | A new address and a new folder need it |
|---|---|---|
| A copy of the files, with the original off | Refused | Refused |
| A clone, with the original off | Refused | **Takes its place** |
| A stopped cluster starts at new addresses | **Waits for an operator** | Opens |
| Random seeds, in which nodes come back at new addresses | **Fail** | Pass |

A machine that gets a new address is an ordinary event, so that rule was undone. Having a moved disk join as a new one was not built, as it cures
nothing: repair gives the newcomer the silent original's seats, as it does any empty disk of that name, and later commits go to it just the same.

No commit is lost while the clone's disks are kept. Each later commit is on four disks that passed their checks. If most of those are the clone's, the originals
are below their marks: they do not vote, keep their files, and recovery waits (`originals_keep_their_files_when_copies_have_replaced_them_all`). A commit is lost only
when an operator discards more than three disks of a group, which P1 does not cover. The operations guide says how to go back, and
`a_copy_does_not_take_the_place_of_an_original_that_is_switched_off` is expected to fail.

A folder has no `origin` until this build has started in it. Two machines that use the same addresses, such as loopback, and one etcd prefix are not told apart.

## Cost
Moving a node by copying its files takes one more step, and its folder has one more small file.
A node whose old address drops packets starts three seconds later, for each such address. The writer follows a move up to a second later, and a recovery that needs a node which has just moved takes a second more. A disk's
identity has a new field, written only after such a disk has started afresh, which lets the node remove its old files. Database
nodes have one more question and answer, which older builds drop. A copy with the original's keys no longer starts beside
it, even with a store of its own; the operations guide says how to make one that does.

## Test
`crates/sim/tests/scenarios/namesakes.rs`; `rebuilt_metadata_leads_nobody_to_the_addresses_on_the_disks` in `recovery.rs` beside it;
and `the_verdict_on_a_copy_does_not_fall_on_the_disk_at_another_address` and
`a_disk_that_went_backwards_within_a_boot_does_not_escape_by_moving` in the protocol's rules.
`a_copied_data_folder_starts_at_a_new_address_only_on_an_operators_word`, in `crates/ledgerline/tests/cluster/slips.rs`, uses a real file system.

## Since then
Clones are mended too: a name moves to another machine only by [`adopt`](../adopt.md).

## A further attempt on clones with the same id
**Still open.** A clone that shows the original's id differs from it only by its address, so each rule that is left refuses some ordinary start. These were argued, and not built.

| Rule | The ordinary event that would need `adopt` |
|---|---|
| An empty disk at a new address waits | A container that is made anew with a fresh volume. It would pass the test that is expected to fail, and stop no clone of a whole device. |
| A new address waits, unless the firmware's id or the local mark vouches for the machine | A reboot with a new lease, of a container or of a node that cannot read the firmware. |
| Three voters of a group wait if they move together, as only that many can take a commit away | A stopped cluster that starts at new addresses. Clones that start one at a time pass. |
| A secret outside the data folder | None, but a clone of the image has it, as it has `/etc/machine-id`. |

## The verdict
What remains is now [a stated limit](../stated-limits.md).

## Weighed again
A word for every new address would make a container's restart wait for an operator. But most machines can show that they are the same: by the firmware's id, which no clone has, by an id that an operator gave, or by the memo of the disk in their memory.
So the cure is taken for the rest. A disk that starts at a new host, on a machine that shares only `/etc/machine-id` with the last and does not remember the disk, stops as a copied directory does, until `origin` is removed.
That was the one way in which a clone of a whole machine passed with no setting at fault.

The cost is that word after a reboot with a new address, where the firmware's id cannot be read and none is given. The rows for a new host in `each_start_gets_its_verdict_on_the_name` test the rule. No real second machine was tried.

Still open are a clone that is given the same id or shows none, which is a container's ordinary restart, and an empty directory, which has no file to remove and would need a new field in the registration.
