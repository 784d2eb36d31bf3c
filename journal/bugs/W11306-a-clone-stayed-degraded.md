# W11306: a clone stayed degraded after its parent's archive had returned

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
One query failed on a replica during an outage of the parent's store. Long after the outage `status` still showed that error, and `status --wait` failed.

## Cause
Only the node's next read of an uncached inherited page cleared the error.

## Fix
A node whose last read failed repeats it every few seconds, until it succeeds.

## Test
`snapshots_of_an_encrypted_archive_are_cloned_restored_listed_and_dropped` in `crates/ledgerline/tests/cluster/clones.rs` now waits for health before it reads again. It was not run so on the old code.

The finder's script clones a parent that has been stopped, which [is now refused](K204-a-clone-took-a-stale-archive-for-the-present.md) unless a moment is named. Its replacement adds `--to-lsn`, and is otherwise the same.
