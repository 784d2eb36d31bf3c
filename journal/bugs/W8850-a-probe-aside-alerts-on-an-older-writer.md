# W8850: a probe aside alerts on a writer of the last release

Found by a model [trying the handover of a sick writer](../testing/sick-writers.md).

## How it showed
One replica of a cluster of 24123688 was restarted on the new build, as an upgrade does. The writer then ran for 50 ms in every 400, for 6 s.
It counted 176 frames in `ledgerline_undecodable_frames_total`, and logged ``unknown variant `ProbeAside` ``.

## Cause
A replica whose probes are answered late repeats them on a second connection. It did so whatever the writer's release.

## Fix
It sends none until `is_cluster_upgraded()`. So during an upgrade, a writer whose feed is seconds behind on a narrow link cannot hand over for sickness.

## Test
`a_replica_probes_aside_only_once_it_knows_that_the_cluster_is_upgraded` in `crates/sim/tests/scenarios/sickness.rs`.
