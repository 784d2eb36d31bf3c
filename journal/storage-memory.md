# A storage node's memory and start, up to two terabytes

**Decision.** A node's memory is a fixed part of about 1 GB under load, and 0.94 GB for each TB that it holds. The cache counts what
the allocator really takes, and an index page is cut just under 4 KiB (605634c).

**Problem.** The target is 1 GB for each TB, and a start within 5 s. Nothing above 3 GB had been measured, and we have no disk
of terabytes.

**Method.** `page_reads --restart --times N` takes the folder of an earlier run and gives the node N times its segments, as hard
links to the same layer files. The node opens each file, and caches each index, separately. It is started, and then asked for
pages from all over every segment. This gives it far more segments than a real node has, and its files share their
blocks. So the memory is real, while a real start would also have to read each file's inode. These are single runs on a busy machine.

| Held, GB | Layers | Start, ms | Resident after the start, MB | After the reads, MB |
|---|---|---|---|---|
| *Before, on a disk, with `--cache-mb 32`* | | | | |
| 4 | 105 | 127 | 73 | 120 |
| 252 | 6,704 | 168 | 79 | 485 |
| 1,006 | 26,832 | 308 | 85 | 1,434 |
| *After, in a memory file system, with `--cache-mb 8`* | | | | |
| 7 | 117 | 49 | 57 | 96 |
| 59 | 936 | 54 | 65 | 181 |
| 238 | 3,727 | 120 | 67 | 370 |
| 951 | 14,925 | 303 | 73 | 1,026 |
| 1,901 | 29,884 | 432 | 83 | 1,922 |

A start takes about 0.2 s more for each TB, and depends on the number of layers and files and not on their size.

**Wrong guess:** that the cache's bound of 0.95 GB for each TB was the process's too. The first slope was 1.26. An index page was
closed once it had 4,096 bytes, so it was always a few more, and the allocator's next size is 5,120. The slope is now 0.94. It is the
cache's bound that sets it: these segments have about fifteen layers each, and we did not count how often their indexes were evicted.

## The fixed part
Nodes that held a few gigabytes had been seen at 1.1 GB under load. None of that is for what they hold.

| Part | Bound | Metric |
|---|---|---|
| Records of the pages that are read | `storage_cache_mb`, 256 MB | `storage_cached_record_bytes` |
| Slices that are not yet in layers, and their index | The journal's 256 MB, and usually a third of it, times 1.5 to 2 | `storage_tail_memory_bytes` |
| Requests in queues, and slices behind holes | 128 MB, and usually none | |
| The allocator, which [keeps what it has once used](commit-path.md) | | |

The tail's index took 16 bytes for a record and 17 for a page, where a ledger's records have some 30. It now takes 8 and 9.

On a small aged ledger with journals of 40 MB, the tails took about 20 MB. One node was at 218 MB with 5 MB cached, and at 358 with 65.
In a longer run a node levelled off at 602 MB, with its cache full at 247.
Without huge pages (`MIMALLOC_ALLOW_THP=0`) it was at 126 MB with 8 cached, and at 239 with 54. So huge pages that are partly used
cost some 90 MB, and the process grows by 1.5 to 2.5 times what its cache does. We take that for cached records which move to a larger
allocation at every flush. The tails of a full-sized journal would then explain the 1.1 GB, but that sum was not measured in one
run, and only its parts have bounds.
