# O113: with `--etcd`, `rebuild-metadata` asks for `--lost` and then refuses it

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: each call takes `--etcd URLS --secrets DIR`. The runbook: "If disks are gone for good, add `--lost NAME`". **Needs:** an operator's step.
**Shows:** etcd and one disk are lost. It says "say so with --lost", and with that flag "the configuration has no storage node store-c2" (2 of 2). A cluster that runs from flags must first write a file. **Control:** `--config`.

## Cause
`describe` in `rebuild_metadata`, `crates/ledgerline/src/commands/offline.rs`, looks only in the file.

## Fix
A node that no file lists is described from the disks' assignments (`LostNode::recall`). They show its zone if a disk of that zone shared a group with it. Otherwise the command asks for `NAME@ZONE`.

## Test
`a_disk_is_declared_lost_to_a_rebuild_that_has_no_file`, in `crates/ledgerline/tests/cluster/health.rs`.
