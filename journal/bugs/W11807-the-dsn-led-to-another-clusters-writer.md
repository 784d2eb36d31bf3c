# The `dsn` of `status` led to another cluster's writer

Found by a model testing upgrades and the operator's tools.

## How it showed
Staging's `status` named a node as another cluster's, and still put its address into `dsn`. A commit through that landed in production.

## Cause
The stranger's report was dropped, but not its address. A stranger with another node name was not noticed at all.

## Fix
A stranger has no SQL address in the status, whatever its name, and every `dsn` is built from those. One that is silent when `status` looks cannot be told from a stopped node, and is still listed.

## Test
`commands_do_not_take_the_old_clusters_writer_for_the_restored_ones`. It fails with the program of 0.3.0.
