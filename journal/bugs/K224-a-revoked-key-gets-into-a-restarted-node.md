# A node that restarts without its list of revocations, or on an older one, admits revoked keys

Found by a model that tried the admitted bugs on real processes.

## How it showed
Nodes restart without the list, `status` is healthy, and a revoked key runs `switchover`. Once each, by hand: a revoked key read an etcd with no list, and nodes accepted it as etcd's own. It needs: a lost list.

## Cause
A missing list revokes nothing. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K224-a-revoked-key-gets-into-a-restarted-node.py) is expected to fail.
