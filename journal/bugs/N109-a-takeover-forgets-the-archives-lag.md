# N109: `status` and alerts understate trouble

Found by a model reading the project's records.

## How it showed
`status` and alerts understate trouble. A writer that takes over while the object store is down counts the archive's lag from zero, so `ArchiveBehind` clears for a minute (`docs/runbook.md`). With etcd 3.4.16 and a limited role, no refused compaction was reported, and that alert has never met an etcd that refuses (`journal/running-out.md`). With only `--etcd`, and that down, `status --json` says `writable: false` while commits go on (`journal/unlanded-work.md`).

## Cause
Only the object store knew how far earlier writers had come.

## Fix
A writer whose archive is behind notes in the metadata since when, and its successor reports from there. The alert no longer goes by instance. With the metadata store away too, the lag is still only a lower bound.
`status --json` already has `writable_is_known`. With etcd 3.4 nothing was reported because nothing is refused: a role that has only the prefix compacted 3.4.23 in the test below. No etcd that refuses was to hand, so that alert has only its unit test.

## Test
`the_lag_outlasts_its_writer_and_ends_with_the_outage` in `crates/sim/tests/scenarios/archive_mounts.rs`. The alert is tested in `deploy/tests/alerts.yml`.
`a_role_that_has_only_the_prefix_compacts_or_says_that_it_cannot` is in `crates/meta/tests/store/etcd.rs`.
