# V9: two old disks lost acknowledged commits

## How it showed
Zone c was down while commits went on. Everything was then killed, zone a and the metadata were put back to copies from before those commits, and zones a and c
were started. The volume opened without them: 2,363 transfers in the outside check's `old-metadata`. A commit of the last quarter of a second was not
even reported when zone b returned.

## Cause
Recovery asked for four replies when any came from a disk that had restarted unseen. Four replies include two copies of every commit, and both were old.
The grace for further replies was 200 ms.

## Fix
A group with *d* such repliers needs 3 + min(*d*, 2) replies, and waits 3 s for the sixth if *d* is two or more. A mark in each machine's memory clears a disk whose process
was only restarted, and takes the vote from one that went back. `status` names the copy that is awaited, the nodes that could give it, and the `vouch` that would do instead.
[Old disks](../old-disks.md) has the argument, and what remains: chiefly three old disks on machines that have rebooted.
[W470](W470-three-copied-folders-lost-commits.md) mends that where they were put back as new folders, and
[W620](W620-files-copied-into-the-old-folder.md) where they were put back as new files.

## Cost
After a power cut, a group that has lost two nodes waits for one of them or for `vouch`. With one node missing, recovery takes 3 s longer. A rebuild that leaves a group four disks now
asks for `vouch` too, and so does a whole cluster that is put back in place on machines that have stayed up. A node makes one more system call for each fsync, and keeps a file in `/dev/shm`.
Reports and recorded marks each gain a field, within wire version 7.

## Test
`two_old_disks_and_two_that_missed_a_commit_wait_for_a_fifth` and the rest of `sim/tests/scenarios/doubt.rs`, each with local marks and without; `protocol/tests/rules/doubting.rs`; and
`protocol/tests/model/restarts.rs`. The outside check's `old-metadata` is to be run with `LEDGERLINE_MEMORY_DIR=none` as well.

## Since then
Three old disks are mended too: recovery [waits for the silent node](../silent-nodes.md) that has the commit.
