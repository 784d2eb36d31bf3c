# N109: `status` and alerts understate trouble

Found by a model reading the project's records.

## How it showed
`status` and alerts understate trouble. A writer that takes over while the object store is down counts the archive's lag from zero, so `ArchiveBehind` clears for a minute (`docs/runbook.md`). With etcd 3.4.16 and a limited role, no refused compaction was reported, and that alert has never met an etcd that refuses (`journal/running-out.md`). With only `--etcd`, and that down, `status --json` says `writable: false` while commits go on (`journal/unlanded-work.md`).

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N109-a-takeover-forgets-the-archives-lag.py`, which is expected to fail.
