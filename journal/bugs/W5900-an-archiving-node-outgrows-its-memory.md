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
The allocator was the cause, and not the cache. A storage node with an archive now gives freed memory back. [The archive's memory](../archive-memory.md) has the figures.

## Test
None in the suites, since the growth takes over ten minutes to show. Its script was run for half an hour on the old code and the new, and then deleted.
