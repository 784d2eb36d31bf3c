# N134: A restore can expire under itself

Found by a model reading the project's records.

## How it showed
A restore can expire under itself, and a read-only one then fails with `XX001`, as nothing holds its objects. It does not check that disks are large enough. (`docs/backups.md`)

## Cause
Collection knew nothing of readers.

## Fix
The command, each storage node that fetches, and a read-only node put a *hold* in the archive, and the nodes renew it each hour (`archive/src/hold.rs`).
Expiry stops at the oldest batch that has been held within a day, so a restore that was killed can also be run again.

A reader that may not write cannot tell the old cluster anything. It warns and goes on, since 0.2.0 asked only for get and list. A collection that had
already listed the holds can still take a moment that is past the retention; the restore then fails in its first seconds.
A restore still does not check that disks are large enough. It says so when one is full, and goes on once there is room.

## Cost
One listing for each collection, and up to a day's more history after a restore from the old end. 0.2.0 ignores `holds`.

## Test
`a_batch_stays_while_it_is_read_and_for_most_of_a_day_after` in `crates/archive/tests/archive/holds.rs`.
