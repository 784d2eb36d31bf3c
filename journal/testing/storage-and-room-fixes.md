# The fixes for storage nodes and full disks

## Finds
Each showed twice in two runs, and passed both with its control and before the fixes. None loses data or answers wrongly.

1. W4900: a reboot after a late mount keeps the volume closed.
2. W4901: inserts eat the reserve while standbys cannot be dropped.
3. W4902: a hopeless write drops every standby.

## What held
- One rolling upgrade of 11 nodes from 0.2.0 with relays, kills and pauses, then three losses of a zone, a node and the writer.
  All 2,325 acknowledged inserts stayed, 415 sums were right, and the archive passed `backups --verify`.
- Four fleets of 7 to 10 nodes with 1 to 3 groups became healthy and stayed quiet.
- A node behind an 8 Mbit link caught up in 29 s. Before the fixes it had not after 53 s.
- A node that could not dial its peers did not slow a writer on an 8 Mbit link.

## Leads
- With a zone out and a fourth copy catching up over 8 Mbit, the writer changed during the 12 s stall, in two runs of two. The earlier build was not tried.
- The leader's ferry asks again every 250 ms, whatever is still on its way. Links below 8 Mbit were not tried.
- Repeated `TRUNCATE` of many partitions on full disks under a snapshot, which is no longer refused.
- The writer's rule of four witnesses, with old metadata.
