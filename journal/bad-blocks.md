# A bad block is rebuilt from local parity

**Decision.** Each layer file has a parity file: a checksum for every 4 KiB, and for every 4 MiB stripe
the XOR of its 64 rows of 64 KiB. A read, a merge, a copy's source or the scrubber that meets a bad
block rebuilds it in place and goes on. A peer's layers are fetched only for damage that parity cannot mend.
The scrubber reads the medium, is paced to finish in a day, and saves its place.

**Problem.** We found these by reading the code with 2 TB a node in mind. One bad block marked its whole
layer as damaged. The segment then refused reads and did not merge until up to 10 GB had been copied.
The scrubber read through the kernel's cache at 4 MiB/s, which is 5.5 days for 2 TB, and began again
at every start.

**Options.** The costs here are arithmetic.

| Option | A bad block costs | Always costs | Why not |
|---|---|---|---|
| Fetch the same bytes from a peer | 4 KiB | Nothing | No peer has them. The six copies flush and merge at different times, on purpose. |
| Fetch the affected pages from a peer, as a patch | A few pages | Nothing | A stack would have to cover pages as well as LSNs, in every read and merge. A bad index block does not say which pages it had. The peer may have folded past our floor. |
| Limit a layer to, say, 256 MB of pages | 256 MB | More files and manifest | It is the same change to the stack, and is still 65,000 times the block. |
| **XOR parity beside each file** | Reading 4 MiB, writing 4 KiB | 1.7% more bytes, and a file and an fsync for each flush, merge or copy | |

Parity needs no peer and no knowledge of a layer's insides, so the layer format changed under it
without touching it. Its checksums also let a copy's source check any range of bytes, and let an
interrupted copy see how far it got ([copies](copies.md)). It is a separate file so that a layer's
offsets stay the file's own, and so that it can be lost: the scrubber then checks the layers by their
own checksums, and makes it again.

We first meant to have a read report the bad block, and a background task mend it. That needed a queue,
a rule for a report that arrives after the mend, and a way to keep a merge from starting again. Mending
on the spot needs none of them, because two tasks that mend one block write the same bytes.

**Measured** on real files. We overwrote 64 KiB of the largest layer file of a node that was about to be
the source of a copy. The file afterwards had its original MD5 sum, no layer was marked as damaged, and
`inspect --verify` found the new copy sound. With all of a node's layers in the kernel's cache, the scrubber
checked 12.6 MB in ten seconds while the process read 12.8 MB from the device.

**Limits.** Two bad blocks in one column of a stripe, or a run of more than 64 KiB, still cost the layer.
The segment serves its other blocks meanwhile. On a full copy-on-write file system the mend's write can be
refused, with the same result.
