# U61: `status --json` could not say that it did not know

## How it showed
Given only `--etcd`, while etcd was down, `status --json` had `"writable": false` although commits were going on. A script
could not tell that from a cluster that had stopped.

## Cause
The field is a boolean, and is stable. Only the store lists the nodes, so none can be asked.

## Fix
A new key, `writable_is_known`, is false when no writer answered and there may be one that could not be asked: the nodes
could not be listed, or a database node is silent and not known to have stopped.

## Cost
None. `writable` is still false then, so a script must read both keys.

## Test
`status_says_whether_it_knows_that_commits_would_fail`, in `crates/ledgerline/tests/cluster/commands.rs`.
