# B13: one machine without its mount lifted the archive's veto

A model testing backups found it.

## How it showed
A site that was put back opened without an archived commit, though five of six nodes could read the archive.

## Cause
The first answer was final, and an empty folder answered that there was no archive.

## Fix
A node that misses the recorded timeline reports a failure. The record alone is not enough, since old metadata may lack
it. So after restarts every node is asked, and there is no archive only if all say so. [The design](../archive-terms.md)
has the costs, and what was dropped.

## Test
`one_machine_that_has_the_mount_is_enough_for_a_veto` in `crates/sim/tests/scenarios/archive_mounts.rs`.
