# A new writer sent probes that 0.2.0's storage nodes could not read

Found by a model testing upgrades and the operator's tools.

## How it showed
A writer of 0.3.0 took over before the storage nodes had been upgraded. Inserts with cold keys hung or got `58030`, while `status` said healthy.

## Cause
`Probes` was new in wire 12, and its sender never asked the gate.

## Fix
A mixture with 0.2.0 is no longer supported. The oldest version that a node accepts is 12, so the greeting refuses such a peer, and `status` says that recovery waits for those nodes. The old `Probe` and `Probed` are deleted.
The reproducer cannot judge this, since its mixed cluster never opens.

Nothing yet makes the next new message ask the gate. That needs each message to declare its first version, and the simulator to check senders against it.

## Test
`an_older_version_or_a_bad_frame_closes_that_connection` greets with 11.
