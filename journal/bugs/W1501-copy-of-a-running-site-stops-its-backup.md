# W1501: a copy of a running site stops the original's backup

Found by a model that tested the mends of backups.

## How it showed
The copy has new keys and its own etcd, but the same `etcd_prefix`. Its commits veto the original's next failover, as in 0.2.0. Since B6's fix the original also backs nothing up, which `status` shows.

## Cause
`Cluster::site` knows etcd only by its prefix, so the copy's longer history is taken for a successor's.

## Fix
None yet.

## Test
`checks/known-bugs/W1501-copy-of-a-running-site-stops-its-backup.py`, which is expected to fail.
