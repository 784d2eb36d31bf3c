# W3802: The archive's veto does not ask nodes that start late

Found by a model testing the record of clients' requests.

## How it showed
All six folders were put back, and the metadata was rebuilt from them. Four machines without the archive's mount started first, and two that had it followed after 5 s.
The volume opened with no operator's word, and with 1 of 2 archived rows (P203). R22 says that recovery asks every node. 0.2.0 loses the row too.
It is what is left of B13. It differs from W2509 in that the mount points are empty, and machines that vote have the archive.

## Cause
A rebuilt registration has no `archive` until its node starts. `Leader::configure_archiving` in `protocol/src/leader.rs` gives the veto only the nodes that had one at the leader's last listing, which can be half a second old or more.
A late node's report counts for the cut at once. So `Veto::judge` in `protocol/src/archiving/veto.rs` hears "no archive" from all the nodes that it knows of, and lets the cut pass.

## Fix
Unless running processes vouch for the disks, the veto waits until each node that has reported is listed with the boot of its report, or is already known to have the archive.
That also covers a listing in which no node has an archive. The wait ends after 10 s, since metadata that was put back may never list that boot.

## Cost
After a restart of most storage nodes, a cluster without an archive may open half a second later.

## Test
`a_node_that_starts_during_recovery_is_asked_for_the_archive_before_its_disk_counts` in `crates/sim/tests/scenarios/archive_mounts.rs`.
