# One disk read for a page

**Decision.** A layer keeps a page's image and its records in one block, and has an exact index of two
or three bytes a page, which is paged. A node caches the records that follow the image of each page that
is read, and extends them at every flush. Reads go through io_uring without read-ahead, and through the
kernel's cache unless `direct_reads` is set (dccf0d5, b937efb, a07ca9b).

**Problem.** On an aged ledger whose files were dropped from the kernel's cache, a page took 6 or 7 blocks
and 73 to 118 KB from the disk, read one after another on one of four threads. A node also decoded 24 bytes
for every image into memory before it listened, which by arithmetic is 5.9 GB for 2 TB.

All figures below are single runs of a `quick` build on a machine with a load of 30 to 100, so the counts
can be trusted and the rates only roughly. They come from `crates/storage/benches/page_reads`, which
checks every page that it reads.

## Finding the blocks
| Option | Why not |
|---|---|
| A Bloom filter for each layer | It costs as much as the exact list, since neighbouring page numbers take a byte each. Nor can it say which layer has the image. |
| Keep the old index, and page it | An entry with an LSN is several times larger, so at full size most reads would first have to read an index page. |
| **A list of each layer's pages, with a bit for "has a base"** | Chosen. LSNs stay in the blocks. |

Neither rival was built. Images and records used to lie apart, so even a page in a single layer could take
two reads. They now share a block. The price is that listing the pages which a stretch of the log changed
has to read the whole of a layer that is only partly in the stretch. Above 256 MB the node declines, and
the replica drops its cached pages of that group.

With every page of the node being read, and its files out of the kernel's cache at the start:

| Layers on disk | Index in memory | Time to start | Memory after the start |
|---|---|---|---|
| 594 MB | 0.29 MB | 34 ms | 33 MB |
| 2,860 MB | 1.48 MB | 187 ms | 37 MB |

That is 0.53 GB for each TB, with pages of 5 KB. Smaller pages need more, and the cache then evicts at just
under 1 GB for each TB. A start reads no layer: it opens the files, and replays the journal. Other starts
took 21 ms at 1.0 GB, 164 ms at 0.3 GB and 139 ms at 3.1 GB, so these sizes show noise and no slope.
Nothing larger was measured.

## The records above the image
The index does not help a leaf that has records in many layers, as under a unique index on random keys. Three
caches were built in turn. The runs are an eighth of the full size in pages, journal and cache (32 MB), so
that 75 s stand for ten minutes. In both, the pages that are read are scattered among others.

| Disk reads a page, after the first 15 s | 2,500 leaves with 24 inserts a second each | 9,600 leaves with 0.7 each |
|---|---|---|
| Blocks of records (dccf0d5) | 1.53 to 1.57 | 2.3 to 3.4 |
| Also each page's records, as of its last read (a draft of b937efb) | 1.54 to 1.62 | 1.45 to 1.51 |
| **Those extended by every flush** (a07ca9b) | 1.08 to 1.10 | 1.00 to 1.01 |

**Wrong guess:** that caching blocks would be enough, since a block of a new layer serves a hundred pages. A
block of a merged layer serves a few, most of which nobody reads, and each merge throws the cached ones away.

With 19,200 contiguous leaves, which is a third of the unique index, the last design took 1.00 reads and
filled its cache. **Beyond the cache's size the gain is lost:** with 57,500 leaves the second design took 2.2
to 3.2 reads, and blocks alone 1.6 to 2.3. The last was not run there. A page that has not been read lately
also pays for every layer that has records for it. On a real cluster with a ledger of 20,000 riders and 600
rides, where many reads are such first ones, a page took 1.2 to 2.1 reads.

Folding a page because it is read was not built. By arithmetic, rebuilding the page, writing it and moving it
in later merges costs about ten reads, so it would pay only for pages that the cache serves anyway.

## The kernel's cache
Flat out on 1 GB, with inserts going on. Each cell gives three windows of 5 s.

| | Thousand pages a second | The disk alone, afterwards | Readers' CPU for a page, µs |
|---|---|---|---|
| Before, files dropped each second | 10, 9, 19 | 69 | 86, 102, 69 |
| Before, files cached | 58, 54, 40 | 70 | 29, 32, 40 |
| Now, `O_DIRECT` | 50, 38, 37 | 58 | 31, 38, 45 |
| Now, files dropped each second | 97, 70, 68 | 108 | 30, 39, 46 |
| Now, files cached | 120, 63, 45 | 57 | 25, 31, 33 |

In each of the last three a page took 1.00 reads of 6.5 KB. Dropping the files each second is the gentler
test on so small a volume: going by the bytes that the disk gave, about half of those reads were hits. With
`O_DIRECT` the node served 65 to 87% of the disk's own rate for 4 KiB.

Going around the cache would cost a small volume about a quarter more CPU for each read, and a disk read that
it did not need. So the kernel's cache stays on, as free memory that nothing relies on, and `direct_reads` is
for measuring and for nodes that share a machine.

## Overload
A thread has at most 32 reads under way. A full queue refuses at once, and a read that has waited 250 ms is
refused in place of being served, since its sender has long asked another copy. That needs no deadline in the
request, and so no agreement between clocks.
