# A node that restarts without its list of revocations, or on an older one, admits revoked keys

Found by a model that tried the admitted bugs on real processes.

## How it showed
Nodes restart without the list, `status` is healthy, and a revoked key runs `switchover`. Once each, by hand: a revoked key read an etcd with no list, and nodes accepted it as etcd's own. It needs: a lost list.

## Cause
The revocations in force lived only in the process, and a missing list revokes nothing.

## Fix
A node writes every revocation that it learns to a file in its data directory, and to the metadata store. It reads the file before it listens. A database node, which may have no directory, waits up to a second for the store, and then asks every 50 ms.
Both copies only grow. `status` says that the list is out of date, as it did before the restart.

| Other option | Why not |
|---|---|
| Refuse to start without a list | Directories from before 0.3.0 have none, and it does not catch an older list. |
| Remember only the list's number, and refuse a lower one | A deployment's slip would then keep every restarted node down. |
| Keep the copy beside the list | Whatever replaces that directory takes the copy too, and the node may not write there. |

A revocation can no longer be taken back by restoring the old list. A gateway has neither a directory nor the store, so it still knows only its list, which it uses to check nodes.
A database node without a directory that starts while the store is down knows only the list until the store returns. It can serve no data before that, and the two race for some milliseconds. That clients and nodes do not check a server's certificate against the list is unchanged, and the manual says so.

## Test
`nodes_that_restart_on_an_older_list_or_on_none_still_refuse_a_revoked_certificate`, in `crates/ledgerline/tests/cluster/revocation.rs`. The finder's script failed on the old code, and passes.
