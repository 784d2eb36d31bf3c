# U55: `status --etcd` called a running cluster stopped

## How it showed
Given only `--etcd`, while etcd was down, `status` said "no writer" and "The cluster is stopped", and advised
`ledgerline up`. Commits were going on.

## Cause
Only the store lists the nodes, so there were none to ask. That every node is local, and that none is running, are both
true of an empty list.

## Fix
`status` says that no node could be asked, and that commits may be going on. Its JSON still has `"writable": false` and
the health `unavailable` then, which mean that no commit is known to be possible. U61 added a key that says so.

## Test
`a_cluster_whose_nodes_cannot_be_listed_is_not_called_stopped`, in `crates/ledgerline/tests/cluster/commands.rs`.
