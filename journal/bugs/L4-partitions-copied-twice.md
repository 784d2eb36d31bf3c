# L4: a partitioned table in two publications was copied twice

A model testing import and subscriptions found it in 0.2.0.

## How it showed
One of two publications had `publish_via_partition_root`. A keyless table of 100 rows arrived with 200.

## Cause
The subscription listed the root and its partitions, and copied each. The stream names only the highest published ancestor.

## Fix
A table with a listed ancestor is left out, at any depth. Inheritance was looked at, and is read with `ONLY`.
As in PostgreSQL, a refresh that moves a subscription from the partitions to their root copies the root, unless `copy_data` is off.

## Test
`partitions_that_are_published_at_several_levels_are_copied_once`, in `crates/ledgerline/tests/cluster/replication/first_copy.rs`.
