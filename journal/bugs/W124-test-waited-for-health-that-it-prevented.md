# W124: a test waited for a health that its own snapshot prevented

## How it showed
On a busy machine, `a_snapshot_is_ended_although_no_one_writer_logs_as_much_as_the_limit` failed in about one run of 16:
it gave up waiting until the cluster was healthy.

## Cause
The test keeps a snapshot open, and waited for `healthy` before each switchover. `status` rightly calls a cluster degraded
once a snapshot is a few seconds old and holds back a quarter of the limit. Only a quick run got past that.

## Fix
The test waits until commits succeed and that snapshot is the only problem. What it asserts is unchanged.

## Cost
None.

## Test
That test, in `crates/ledgerline/tests/cluster/replicas.rs`.
