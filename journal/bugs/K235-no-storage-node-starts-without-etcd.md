# No storage node starts while etcd is down, so the third restart stops commits

Found by a model that tried the admitted bugs on real processes.

## How it showed
Without etcd, commits stop at the third restart of a storage node, until etcd returns. None was lost. It needs: three restarts in one outage.

## Cause
A start takes its boot's number from the store. That is from earlier records, and was not traced again.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/K235-no-storage-node-starts-without-etcd.py) is expected to fail.
