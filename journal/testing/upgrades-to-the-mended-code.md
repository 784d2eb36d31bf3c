# Testing upgrades from 0.1.0 and 0.2.0

A model followed the changelog and the guides on real processes. No acknowledged commit was lost. The finds follow, worst first.

| Id | Kind | What happens | Shown | From a fix |
|---|---|---|---|---|
| [W6200](../bugs/W6200-an-old-node-misses-rows-of-a-rebuilt-index.md) | wrong | Once a new writer has rebuilt an index, nodes of 0.2.0 miss its rows. After going back, a unique one admits a duplicate | 3 of 3 | W2850's |
| [W6201](../bugs/W6201-an-upgraded-copy-consumes-the-originals-slot.md) | promise | A copy of 0.2.0's disks, on which the upgrade is rehearsed, consumes the original's slot | 3 of 3 | No; B12's left it |
| [W6202](../bugs/W6202-the-upgrades-step-leaves-saved-searches-behind.md) | wrong, slight | A stored `tsquery` stops matching when step 4 is followed | 2 of 2 | S38's |
| [W6203](../bugs/W6203-a-generated-column-cannot-be-set-again.md) | promise, slight | `verify` says to set a generated column again, which nothing can do | 2 of 2 | The check is new |

## What held
- **Rolling, under load,** by `checks/upgrade/from_release.py`: seven runs on 6, 9, 12 and 27 storage nodes, with relays, standbys and growth in some. They had 313 changes of release, 160 faults
  and 110,167 acknowledged transfers. The ledger, a slot, subscriptions in both directions and restores from an encrypted archive all agreed.
  The first run failed only because the checker did not expect `0A000` from a slot on a former writer. Only the last three had reboots among their faults, and awaited the streams at each step.
- **With `bench`** and a plain archive that expired meanwhile, forward, back and forward: 296,355 payments, all in the restore. Both releases' `backups --verify` passed at each stage.
- **Commands,** with etcd and TLS on 12 nodes: `switchover`, `drain`, `remove`, `adopt`, `vouch` and `verify` of either release on mixed clusters. This release's worked on an old cluster too, as did `declare-lost` and `certs --valid-for forever`.
- **Going back by copies:** disks from before the upgrade were vetoed in four mixtures of releases, and both timelines restored. Old metadata was refused. Either release rebuilt the metadata.
- **Subscriptions:** two clusters, one following the other, went through 149 restarts or kills into either release. Seven subscriptions to PostgreSQL, some copying, failing or disabled, went back and forth.
- **From 0.1.0,** with etcd and 11 nodes: after a clean stop, a kill, and a database node that was upgraded too soon. Each then lost a zone, a node and the writer, and was restored from a new archive.
- **Stored SQL:** the SQL suites were cut at 315 places, with the upgrade or the way back in between, and at 228 for 0.1.0. No answer to some 12,000 lines each way showed a new fault.
  Ten cuts for 0.1.0 could not be compared. Views over all 162 system relations still read, and no metric is gone.

## The changelog's remedies
| Remedy | Result |
|---|---|
| `column::text::its_type`; `IS NULL AND column::text IS NOT NULL` | Both find what 0.2.0 stored, in nested values too for the first |
| `UPDATE t SET body = body` | Mends generated and triggered vectors, in partitions too. It leaves queries (W6202) and materialized views, and changes nothing in an append-only table |
| `verify`, on defaults, half-checked keys, constraints of one name and casts of rows | Each is named, and its remedy works. A trigger's `WHEN` is named |
| `verify`, on a generated column's literal | Named, but see W6203 |
| Replacing a view that gained a subquery | Works |
| Rows that say to compare, review or load again, and those for orphans, cancelled indexes and `--way-back` | Not run |

## Leads
- Rows of a table that is partitioned by `to_tsvector('russian', …)::text` are in the wrong partitions after the upgrade, and a search misses them. `verify` names them, but no step does.
- `verify` passes a table of 0.2.0 with a column `xmin`, whose dump does not restore.
- "Now refused" lacks `make_timestamptz` with an unsigned zone such as `'2'`, and writes to a view over its own subquery. PostgreSQL refuses both.
- Not tried: S3, the Debian package, an `import` across the upgrade, and cut links while releases are mixed.
