# A ruined clone's map is its parent's page with the clone's records applied

**Decision.** When storage cannot rebuild a clone's page, the database node lends it the parent's page to start from (`ReadPageFrom`). The next writer logs the result as an image.
The archive's readers do the same by themselves (`archive/src/stored.rs`).

**Problem.** [W11300](bugs/W11300-a-clones-map-of-free-pages-lacked-its-image.md) left clones whose rows were all there, and whose bitmap existed only as splices.

Only the last option was built. The others were argued.

| Option | For | Against |
|---|---|---|
| Call every page of the region used | A few lines | It leaks up to 256 MB a region, and does nothing for the moments that are already in the archive |
| Walk all trees, and mark what they reach | Needs nothing of storage | It reads the whole parent from its archive. A page that the walk forgets, such as a long value's or a doomed tree's, would be given out twice |
| Have storage send the records | No page goes to storage | Their number has no bound |
| **Send storage the parent's page** | Exact. Storage folds no record that it cannot apply, so all are there, and `rebuild` already took a version to start from | A new request and a new refusal |

**What we had not foreseen.** Logging the image was not enough, in three places. A read rebuilt the layers before it looked at the tail, so the page stayed unreadable until the image was flushed.
The writer of bases gave up at the first record that did not fit, though a later one formatted the page. And the archive's scan applied every record from the oldest.

We first meant to log the image when the map next changed. A full region never changes, and its group would have had no base in the archive for good. So each writer of a clone looks at all the maps.

**What is left.** `backups --verify` reads one archive, so it checks such records' checksums, and cannot apply them. During a rolling upgrade a ruined clone's commits can still wait: until storage and the writer have the new release, and then [for one read to time out](bugs/W13802-a-ruined-clone-hung-after-a-rolling-upgrade.md).
