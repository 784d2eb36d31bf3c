# `status` calls a disk that fails its writes full

Found by a model that recorded clients' requests under load and failing disks.

## How it showed
- **Promise:** 53 and 175.
- **Steps:** three of six disks fail their writes with `EIO`, with 32 GB free each, and a commit waits.
- **What happens:** "Disk full: … It acknowledges nothing until space is freed, then catches up." The runbook's DiskFull then offers to grow the disk or drop a table.
- **How often:** 3 of 3.
- **Control:** with `ENOSPC` the same words are true.
- **Cause:** `describe_storage` (`ledgerline/src/status/assemble.rs`) maps `StorageState::DiskFull` to "disk full" without looking at `short_of_room`, which tells the two apart.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13002-status-calls-a-failed-disk-full-and-says-to-free-space.py) is expected to fail.
