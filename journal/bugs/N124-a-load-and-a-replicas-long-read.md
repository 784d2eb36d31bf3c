# N124: a load may end a replica's long read (not shown)

Found by a model reading the project's records.

## How it showed
It never did. [An older entry](../own-log.md) says that a replica counts the writer's loads against its snapshots.

## Cause
That entry is from before df5707cf, since which storage measures what a snapshot holds, whichever node has it.

## Fix
None. On 0.2.0, with `snapshot_log_mb` at 32, a replica's snapshot outlived a load of 200 MB, in one run.

## Test
None.
