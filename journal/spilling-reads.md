# Spilling reads to fewer copies

**Decision.** A read leaves its group's first copy for the other near one at 32 fewer outstanding, where it was 12. Each group has
one far copy that it spills to at 40 fewer, and uses the other three only at 60. **The share of the disk's rate has not been measured again on
a quiet machine, and the writer's CPU for a miss still misses its target of 15 µs.**

## The problem
When every read missed, a quiet machine served 36,500 pages a second at 43b1169. That was 30% of the disk's own rate, against a target of 50%. A page took
2.4 blocks, 1.8 disk reads and 189 µs of storage's CPU, and only 13 of 32 cores were busy. By arithmetic those reads alone were 55% of the disk's rate.
The run came after several at full speed, so the riders' leaves had records in ten layers, and storage had seldom been asked for them.

All other figures here are single runs of `quick` builds on a machine with a load of 55 to 100, so trust the counts and not the CPU. The ledger
had 40,000 riders with 600 rides. After 2 million payments and a restart, it gave the same signs: 2.4 blocks, 1.8 disk reads and 204 µs. Some 15 s later
a page took 1.0 reads and 87 µs. So the cost was that of filling storage's caches with [recent records](one-read-a-page.md).

Each copy has to fill its own. With 256 clients a fifth of the reads spilled to other zones, where each went to whichever of four copies was least busy.
So all six copies of every group preloaded its layers, and a far node's page took 3.4 to 4.5 disk reads where a near one's took about 2.

## Options
Storage's caches were a fifth of the default, like the ledger, and began empty. Each cell is for the first 107,000 pages, and then for the next 104,000.

| Handicaps: near; the four far copies | Disk reads a page | KB a page |
|---|---|---|
| 12; 40 each (before), three runs | 2.05, 1.29; 2.04, 1.34; 2.03, 1.33 | 18.4, 10.5; 17.4, 12.8; 16.8, 11.6 |
| The same with 32 clients, which hardly spill to other zones | 1.42, 1.22 | 12.2, 10.7 |
| The same with 256, and preloading only after eight times the misses | 1.99, 1.39 | 16.2, 13.8 |
| 12; 40, 52, 64, 76 | 1.64, 1.20 | 14.7, 11.5 |
| 32; 40, 64, 88, 112 | 1.49, 1.11 | 13.3, 10.5 |
| 32; 64, 88, 112, 136 | 1.57, 1.19 | 14.6, 11.2 |
| **32; 40, 60, 60, 60**, two runs | 1.50, 1.07; 1.47, 1.11 | 13.2, 9.4; 12.7, 10.0 |

Storage took 122 and 124 µs for each of the first pages, against 148 to 154 before. The last choice keeps every handicap under that of a copy which has just let a read down. A full copy still spills to any that has room, so an overload uses all six.
**The price** is that a first choice which is slow, but not silent, holds 32 reads before the others help, where it held 12. Hedges are as they were.

## Storage's CPU
With warm caches the readers took 60 to 80 µs a page, 38% of it in the kernel and half of that in submitting disk reads. Replaying a loaded page, with all copying, took 10%, and packing 4%.
Binary searches took 7.5%. Each read made two of its segment's tail, under the segment's lock, and a page that has no record there now makes none. The network's
task no longer takes that lock for each read, so one segment's flush does not hold up its dispatch of the others' reads. Neither change was measured by itself.

## What gained nothing
- **Direct reads.** The readers took 60 and 61 µs a page with them, and 57 to 68 without.
- **Copying short cells without a call,** when a loaded page is replayed: 3.1 µs a page against 3.4, within that machine's noise.
- **A cheaper miss on the writer.** Its threads took 19 to 26 µs, 39% of it in the kernel. Unpacking was 11%, checking the page 2%, decrypting 2% and the frame's
  checksum 1%. Nothing is packed twice, and no read has a timer. Leaving the unpacking to the page's reader would move that cost and not remove it, and was not built.

## The scenario had stopped measuring
`misses` looked up keys that were nearly always absent. Once [reads probed](foreseeing-keys.md), filters answered those, and only one statement in ten to thirty read a page. It now asks for
the next entry, and prints where a miss waits and what the disk did. Its 256 clients cannot make 60,000 misses a second unless a statement takes under 4.3 ms.
