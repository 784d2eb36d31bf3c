# How a storage node keeps its files

**Decision.** A storage node has one journal, a ring that all its segments share, and keeps everything older in
immutable layers, which hold records and page images in one format.

**Problem.** A node holds up to 400 segments, most slices have one record, and nine nodes may share a
disk. A file and an fsync for each segment would swamp the journal's own fsync.

**One format for runs and pages.** The design had runs of records that are folded into files of images.
Folding a whole segment pays for a decompression and a compression of every page, however few records
it has. Instead a *layer* holds, for each page, records or an image and later records, and a page is
folded only once 4 KiB of them have gathered in one flush or merge. A flush writes one file for all
segments. Only durable slices leave the journal, so no cut ever touches a layer.

That gave three things for nothing. A node that was away copies only the peer's newer layers, which may
overlap its own. A bad layer is repaired by the same copy. And flushes, merges and copies need no lock
between them, since any layer is as good as another for its range. The price is that one bad block
costs a copy of its layer's whole range.

**The journal is one ring,** not a series of files: making or renaming a file would put the file
system's own journal on the commit path. Only slices that link are journaled; those behind a hole wait
in memory. For the same reason epoch and assignment went from a renamed file to two that are overwritten
in turn, which also lets a full disk be fenced and drained.

**Wrong guess:** that small buffered overwrites are counted as what they are. The kernel had cached the
ring in pieces of a megabyte, and `/proc/self/io` charged a whole piece for each 4 KiB frame: 2,800
bytes a payment where we wrote 290. The journal is now written with `O_DIRECT`, where the file system
has it, and the two counts agree. On a busy machine the fsync's time was not clearly different.

**Found by tests.** A repair waited for ever when the peer had not yet flushed as far as the bad layer's
end, and had not been told that it was durable. Asking for the copy now tells it so, and starts its flush.

**Found by a profile** of page reads under Farepath: a tenth of the nodes' CPU went to scanning a
segment's recent records, and 6% to the sort in a page's compaction. The first now has an index by page,
built only when a read needs it, and the second a bitmap. The gain was not measured by itself.

**Measured** (2027-01-01, nine nodes with everything else on one machine at load 80 to 100, one run
each). At about 40,000 payments a second all six copies together took 16 µs of CPU a payment. With
12 million riders and 20,000 payments a second, killing a zone and a node and wiping their disks
stopped commits for 2.7 s, and the zone's 800 segments were rebuilt in about 4 s. No node's memory
passed 310 MB.
