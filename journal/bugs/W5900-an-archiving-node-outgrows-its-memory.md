# W5900: a node that archives outgrows its memory

Found by a model testing the record, in [the long run](../testing/record-with-a-long-run.md) that followed up N170.

## How it showed
**Promise:** backups and operations: a node that archives needs 0.6 GB more memory (P216, P327). That figure came from arithmetic. **Needs:** plain use, with an archive.
**Shows:** after 36 minutes of 1,300 payments a second, one of the two archiving nodes had 1,404 MB and still gained over 30 MB a minute. The other had stopped at about 880. The other seven had 244 to 273.
The script's updates left one with 971 MB after 450 s, against 255 for the largest that does not archive. Each ran to its end once, with caches and journals of 16 MB. No node ran out of memory, as none had a limit.
**Control:** without an archive, the script's nodes had 204 to 239 MB.

## Cause
Likely, but not proved. `PackWriter::put` in `crates/archive/src/pack.rs` caches every pack. `Cache::insert` in `cache.rs` drops one only beyond 288 MiB, though it was merged minutes ago.
The cache counts lengths. But each pack is a shrunk vector of its own size, made among short-lived buffers, and `keep_memory` has the allocator return nothing.

The larger node grew by several times what it packed. About a third of its heap was blocks of zeros, and the rest was mixed, with no one structure prevailing.
The other node stopped at about the time when its cache should have been full. If the larger one does too, it ends at over 2 GB, after about an hour. That was not run.

## Fix
In part. A storage node with an archive gives freed memory back, and keeps each pack in a block of its own size. [The archive's memory](../archive-memory.md) has the figures.
Nothing enforces the 0.6 GB, and the longest run since was of 20 minutes.

## Test
`checks/known-bugs/W5900-an-archiving-node-outgrows-its-memory.py` needs `--timeout 600`. Its 450 s are too few to tell the old code from the new, so raise `SECONDS` to half an hour.
