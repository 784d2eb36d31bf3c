# Testing the archive's terms

A model that had not written the fixes of B1 to B6, B8, B9, B11, B13, J1, J3 and N125 tried to break them on real processes.
No restore gave a mixture.

| Id | What goes wrong | Needs | In 0.2.0 | State |
|---|---|---|---|---|
| W1501 | The original backs nothing up, which `status` shows, and a copy's commits veto its next failover | A copy of a running site, with new keys and its own etcd, but the same `etcd_prefix`. The manual says to change that | Yes | Mended |
| W1503 | A site that is put back opens unasked, without archived commits | A copy made after `overrule-archive` and before the next commit; the store away again | It never waited (N125) | Mended |
| W1500 | `backups --verify` passes without the first base | A volume that had data before its archive, such as a restored one | Yes | Mended |
| W1502 | A cluster passes for its own copy, and begins a timeline. `restore` needs `--volume`, and the old timeline never expires | A change of authority, and later of `etcd_prefix` | No | Mended |

## Causes
- **W1501.** `Cluster::site` knows etcd only by its prefix. `check_not_deposed` then takes the copy's longer history for a successor's.
  A node could ask its own metadata whether there is a successor, and begin a timeline if not.
- **W1503.** `ArchiveEnd::unknown` names only the cut's LSN, opening logs no batch, and registrations keep the word. It should end with the cut that used it.
- **W1502.** A node reads its site once, at its start, and an authority changes without a restart. A term takes a new site only at a failover.

## What held
- Backups turned on and off, another URL and key, and back to the first URL, all by rolling restarts under load. A folder that was moved. New ports. `--no-tls`.
- A power cut, an emptied etcd, a rebuild of the metadata, a change of authority, and an emptied bucket. Each was followed by `--verify` and a restore.
- With the store away: four restarts that local marks cover, a reboot of storage under a live writer, and a restore that was given that store as its archive.
- A rolling upgrade from 0.2.0 that went part of the way, back, and on. It kept one timeline.
- Six vetoes of old disks under rebuilt metadata. A copy of a running local cluster with new keys, whose two timelines each gave their own rows.
- The outside check's four `restores-*` scenarios: 123,587 operations, 149 faults, no violation.

Three steps that worked in 0.2.0 now differ, as [the design](../archive-terms.md) or the manual says: a deleted folder needs a new URL,
a power cut without the store needs an operator, and `up --port` without TLS begins a timeline.

## Changed tests
- The two scenarios in which an operator now overrules the archive keep their bounds. The one in `archive_veto.rs` also has that operator at
  failovers, but the word cannot be asked for in under 10 s, so it does not help them to meet their bound.
- `loads_count_against_snapshots_while_a_disk_is_full` is as strict: it has the same LSN for snapshots, and its old assertion was J3.
- The other changes only follow new signatures. The promise of the veto is stronger than it was.
- `restores-site-put-back` was not edited, but had become weaker, since an unreadable archive now also prints `overrule-archive`. It asks for the veto's own words too.

## Leads, from reading only
- A merge gives up one missing input in each period of upkeep, so many lost packs could hold merges up for hours.
- If a node of 0.2.0 collects after a horizon has been recorded, `--verify` may report expired log as missing until the next record.
- Nodes that each have a folder of their own displace each other at once, so `status` may show the lag without its cause.
- J1, J3, B1, B5, B9 and B11 were read, and not tried again.
