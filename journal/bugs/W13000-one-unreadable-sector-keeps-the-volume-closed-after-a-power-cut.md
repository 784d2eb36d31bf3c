# After a power cut, one unreadable sector in an unused part of a journal stops its node, and keeps the volume closed

Found by a model that recorded clients' requests under load and failing disks.

## How it showed
- **Promise:** 174 and 42. disaster-recovery.md: if all nodes return with their disks, and at most one is damaged, "the volume opens by itself". Also 37.
- **Steps:** kill every node, and start them without local marks, as after a reboot. On one node the journal's last block, which no frame has reached, reads as `EIO`.
- **What happens:** that node exits at each start, with "cannot read the data folder: Input/output error". Recovery waits for it, or for `vouch`.
  The runbook's table of nodes that do not start lacks this case. A sector that a power cut tears is often unreadable, and all six journals are then being written.
- **How often:** 3 of 3, for the 30 s that were watched.
- **Control:** if that block can be read, and holds noise, the volume opens at once, 3 of 3.
- **Cause** (from the code): `Reader::examine_end` (`storage/src/journal/replay.rs`) reads up to 8 MB past the last frame with `?`. `LoadError::Io` becomes
  `Verdict::Unreadable`, which neither passes over the block nor condemns the disk. One unreadable copy of the two hard states would do the same.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13000-one-unreadable-sector-keeps-the-volume-closed-after-a-power-cut.py) is expected to fail.
