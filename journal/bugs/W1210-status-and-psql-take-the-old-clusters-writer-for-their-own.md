# W1210: with a restored cluster's file, `status` and `psql` take the old cluster's writer for their own

Found by a model testing the operator's tools.

## How it showed
**Promise:** P212. **Needs:** an operator's slip: the new file keeps a database machine and the secrets, and that node still runs the old cluster. The guide says to use new machines.
**Shows:** `restore` rightly waits, though with the words "waiting: no restore is under way". `status --config NEW` says HEALTHY for a volume that has no database node, and `psql --config NEW` is a superuser's session on the old volume (4 of 4). If the old epoch is lower, only `psql` is misled (1 of 1). **Control:** that node is restarted on the new file.

## Cause
`status` knew a node by its name, and by its home only with `--dir`. No report's cluster id was compared with the store's.

## Fix
A database node reports its cluster id, and `Records::disowns` drops a report whose id is not the store's. `status` names that node. Every command that finds
the writer by the status gains, such as `psql`, `switchover` and `restore`. While a restore is under way, a node that serves and has not registered is dropped too.
That covers a writer of 0.2.0, and the time before the new cluster has an id. While the store is empty or does not answer, nothing can be compared.

## Test
`commands_do_not_take_the_old_clusters_writer_for_the_restored_ones` in `crates/ledgerline/tests/cluster/restored.rs`.
