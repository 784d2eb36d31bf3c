# W6201: a copy of 0.2.0's disks, on which the upgrade is rehearsed, consumes the original's slot

Found by a model testing upgrades.

## How it showed
A stopped cluster of 0.2.0 was copied by the guide's four steps, and the copy was started on this release. The guide says that its subscriptions stop.
They ran. The original never got the row that the copy took, and its subscription stopped for good.

## Cause
`is_restored` in `sql/src/replication/subscriber/site.rs` takes a subscription without a stored site for its own, and 0.2.0 stored none.
B12's entry says so, but the guide, the changelog and the known issues do not.

## Fix
None was tried. The volume of 0.2.0 has no trace of its site, so its first start on this release reads the same there in the original and in the copy.
Stopping every subscription at the upgrade would stop the original's too. Keep such a copy from reaching the source, or rehearse on a restore.

## Test
`checks/known-bugs/W6201-an-upgraded-copy-consumes-the-originals-slot.py`, which is expected to fail.
