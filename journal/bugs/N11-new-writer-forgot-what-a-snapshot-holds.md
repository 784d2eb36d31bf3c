# N11: a new writer forgot how much log a snapshot held back

## How it showed

With `snapshot_log_mb = 64` and a switchover after every 45 MB, a replica's snapshot held back 270 MB and was never ended.

## Cause

Only the writer counted the log, and each holder of an epoch began at zero.

## Fix

The count belongs to the process, and lasts through its roles. A replica counts each batch that it follows, and ends its own
snapshots by the writer's rule. It has seen the whole life of those, so this holds even if the writer has only just started.
A replica that takes over goes on from its count.

A replica does not learn the size of batches that it skips, as it does when it is over 64 MB behind or misses the last ones
of a dead writer. It reads that [from the volume](W164-skipped-log-was-counted-by-nobody.md).

## Cost

A replica keeps up to 4,096 marks, and applies its own `snapshot_log_mb` if that is less than the writer's.

## Test

`a_snapshot_is_ended_although_no_one_writer_logs_as_much_as_the_limit`, in `crates/ledgerline/tests/cluster/replicas.rs`.
