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
None yet. The veto could wait until each node that has reported is listed with the boot of its report.

## Test
`checks/known-bugs/W3802-the-veto-does-not-ask-nodes-that-start-late.py`, which is expected to fail.
