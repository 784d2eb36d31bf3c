# B3: a folder that was mounted late got two histories in one timeline

A model testing backups found it.

## How it showed
A site was put back and started before its mount. A restore then gave balances that summed to 3044 in place of 3000, and
`--verify` passed.

## Cause
An empty folder passed for a new archive, and a leader never looked again at whose timeline it wrote to.

## Fix
The metadata records the timeline, and a folder that lacks it is an error. Every put in a folder needs the leader's term
to be there. `--verify` and `restore` look for traces of a mixture. Its kin are mended with it: a folder that goes under
running nodes, and the marker that upkeep put back in a bare mount point. [The design](../archive-terms.md) has the
costs, and what was dropped.

## Test
`a_site_that_is_put_back_and_starts_before_its_mount_is_vetoed` in `crates/sim/tests/scenarios/archive_mounts.rs`, and
the tests of folders and of two histories in `crates/archive/tests/archive/timelines.rs`.
