# W1501: a copy of a running site stops the original's backup

Found by a model that tested the mends of backups.

## How it showed
The copy has new keys and its own etcd, but the same `etcd_prefix`. Its commits veto the original's next failover, as in 0.2.0. Since B6's fix the original also backs nothing up, which `status` shows.

## Cause
`Cluster::site` knew etcd only by its prefix, so the copy's longer history was taken for a successor's.

## Fix
The site has etcd's addresses too. A copy that keeps the original's keys, or both the addresses and the prefix of its store, still cannot be told from it.

Two other cures were dropped. A leader that asks its own metadata whether it has a successor is misled by an old copy of that, and the copy's commits would still veto
an early failover. A random id in the store would make a copy of every cluster that gets new keys while its metadata is rebuilt.

## Test
`a_copy_is_known_by_its_own_etcd_as_soon_as_it_has_its_own_keys` in `crates/ledgerline/src/config/archive.rs`.
