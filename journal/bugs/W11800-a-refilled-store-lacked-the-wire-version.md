# A refilled store lacked the wire version, so a consumer skipped commits

Found by a model testing upgrades and the operator's tools.

## How it showed
etcd lost its data and the writer refilled it. Later a replica restarted, and took over from a writer that stayed down. A consumer of the change stream was then never sent about 100 of 801 rows.

## Cause
Four places gave an empty store its volume, and only two of them wrote `wire-version`. Without that key a node took the cluster for one that was halfway through an upgrade from 0.2.0, and did not space its commits or mark an unproven cut.

## Fix
`volume_key::create` is now the only way to give a store a volume, and it takes the version. The five safeguards that the gate could turn off are always on: see [the gate](../upgrade-gate.md#gates-name-a-version).
A rebuild cannot learn the version from the disks, so it records its own. After `rebuild-metadata`, every node must run that command's release.

## Test
`a_store_that_has_lost_its_data_gets_the_wire_version_back`, in the simulator, for a refill and a rebuild.
