# O101: one storage node that restarts on 0.2.0 leaves a running 0.1.0 cluster without failover, for good

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/operations.md`: a package's "upgrade restarts no node", and "A node refuses data of another version, and says so". `docs/formats.md`: a field that is written unasked must not "stop the old nodes halfway through an upgrade". **Needs:** an operator's step, and an ordinary fault.
**Shows:** the new program is installed ahead of the planned stop, and one storage node restarts, as the unit makes it after a crash or a reboot. It can talk to no node, yet it registers with the field `machine`. Every 0.1.0 node then refuses the metadata. Giving that node the old program back does not help: it will not start. When the writer restarts, nobody takes over in 30 s (3 of 3). The only way out that was found is to upgrade everything at once. The changelog says to stop every node before starting the new release, but not before installing it. **Control:** the node restarts on 0.1.0.

## Cause
`register` in `crates/storage/src/startup/mod.rs` writes before the node has met a peer. Nothing asks whether the recorded writer still runs on an older wire version.

## Fix
While the volume's value is one that 0.1.0 wrote, a starting storage node first greets the recorded writer and up to twelve storage nodes (`storage/src/startup/old_release.rs`). If any has an older wire version, it refuses to start, before it touches its folder or its registration.

## Test
`a_storage_node_does_not_register_while_the_first_release_still_runs`, in `crates/storage/src/startup/old_release.rs`.

## Since then
The check and its test were deleted with the other code that served only older releases ([the gate](../upgrade-gate.md)). So this can happen again to a cluster that still runs 0.1.0. The guide says to stop every node of that release first.
