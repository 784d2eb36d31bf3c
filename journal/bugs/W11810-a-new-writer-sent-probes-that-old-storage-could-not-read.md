# A new writer sent probes that 0.2.0's storage nodes could not read

Found by a model testing upgrades and the operator's tools.

## How it showed
A writer of 0.3.0 took over before the storage nodes had been upgraded. Inserts with cold keys hung or got `58030`, while `status` said healthy.

## Cause
`Probes` was new in wire 12, and its sender never asked the gate.

## Fix
A mixture with 0.2.0 is no longer supported. The oldest version that a node accepts is 12, so the greeting refuses such a peer, and `status` says that recovery waits for those nodes. The old `Probe` and `Probed` are deleted.
The reproducer cannot judge this, since its mixed cluster never opens.

The simulator can now hold a whole run at the last version, and refuses any variant that the last release's samples lack. It sees only what those seeds send, which leaves out clones, standby regions and the control port. One request is sent early on purpose ([W13802](W13802-a-ruined-clone-hung-after-a-rolling-upgrade.md)).

## Test
`an_older_version_or_a_bad_frame_closes_that_connection` greets with 11. `no_message_is_sent_before_every_node_reads_it` runs the mixed seeds.
