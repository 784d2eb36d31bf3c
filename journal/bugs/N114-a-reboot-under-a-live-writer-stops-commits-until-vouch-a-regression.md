# N114: A reboot under a live writer stops commits until `vouch`: a regression

Found by a model reading the project's records.

## How it showed
A reboot under a live writer stops commits until `vouch`: a regression. One reboot while a zone and a node are out is enough, or two while a zone is, or three of a group while one node is. A container without a lasting `/dev/shm` reboots at each restart.
Recorded: `journal/restarted-disks.md`.

## Cause
A rebooted disk may be an old copy that has forgotten a successor's fence, and nothing that answers can rule that out.

## Fix
None is possible while an old disk and an old store must lose nothing. A writer that hears two voters and a rebooted third sees [just what a deposed one does](../restarted-disks.md#a-deposed-writer-meets-an-old-disk).
`model/rivals.rs` leaves the doubt out, and loses a commit. Sending headers to more nodes, [as was proposed for V6](../silent-nodes.md#headers-modelled-and-not-built), would not help: any four others of one group already end the doubt, and fewer can all have been missed by the successor.

## Test
Three scripts in `crates/sim/tests/scenarios/unaided.rs` are expected to fail.
