# W1210: with a restored cluster's file, `status` and `psql` take the old cluster's writer for their own

Found by a model testing the operator's tools.

## How it showed
**Promise:** P212. **Needs:** an operator's slip: the new file keeps a database machine and the secrets, and that node still runs the old cluster. The guide says to use new machines.
**Shows:** `restore` rightly waits, though with the words "waiting: no restore is under way". `status --config NEW` says HEALTHY for a volume that has no database node, and `psql --config NEW` is a superuser's session on the old volume (4 of 4). If the old epoch is lower, only `psql` is misled (1 of 1). **Control:** that node is restarted on the new file.

## Cause
`Observer::poll` (`ledgerline/src/status/observer.rs`) knows a node by its name, and by its home only with `--dir`. No report's cluster id is compared with the store's.

## Fix
None yet.

## Test
`checks/known-bugs/W1210-status-and-psql-take-the-old-clusters-writer-for-their-own.py`, which is expected to fail.
