# Recorded progress, damaged trees, room and witnesses

## Finds
Both came with the record of an archive's progress. Each showed in two runs of two, and not in its control or on the earlier build.
- W5300 (loss): leftovers from before an upgrade lift the veto.
- W5301 (wrong, hang): nodes archive to those leftovers, and then refuse the real archive.

## What held
- 71 runs of `verify` beside inserts, `TRUNCATE` and `REINDEX` gave no false alarm. Nor did a volume from 0.2.0, its read-only restore, or partitioned tables by name.
- A subscription's error of 3 MB outlasted a switchover and a rolled-back `ENABLE`, and went once it was mended.
- Six restarts without an archive, two of them on old metadata, opened within 1.3 s and lost nothing.
- In one run a writer changed voters with 7 of 12 nodes down. The older metadata was then refused, and a rebuild kept all 106 payments.
- J2's insert succeeds. With the store away it waits 20 s and is refused, and 180 statements beside it were not delayed.

## Leads
- Retried just after the store's return, that insert had all 36 standbys dropped and was still refused. The earlier build refused it too, and kept 28. Each ran once.
- Trees with real damage, moving a damaged disk's files, and late nodes that alone have an archive were read and not run.
