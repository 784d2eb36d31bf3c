# Saving storage's key filters

**Decision.** A leaf keeps one filter, on the copy that is probed. That copy saves a segment's filters in a file beside the layers, and after a start brings them
forward through the layers that are newer. A split's new leaf gets its filter from its first record. The layers' format did not change.

## The problem
Filters lived only in memory. After a start each probe read its page, until the node had read and hashed every leaf of the segments that it is probed for:
[about 20 minutes at 4 TB](cold-keys.md), by arithmetic. Reading the code and a profile showed three more faults.
- **Filters that were made in bulk were dropped if they were unused after 16 flushes.** At 4 TB a leaf is probed about twice an hour, so nearly all would have gone, and been made again.
  Now they stay if their first uses answer a thirty-second of the probes, or if they are used half as fast as they are made.
- **Each split cost two page reads for probes:** one for the new leaf, which had no filter, and one for the old, whose filter still had the keys that had left.
  With about 0.05 splits a payment, 0.11 probes read their pages. The first of the two is gone.
- **A key's five bits lay in up to five cache lines.** Probes took about 1.8 µs each on a busy machine, with the upkeep of their filters. A key now has eight bits in one block of 32 bytes, and a full leaf 11 bits a key in place of 10.

## Options
| Option | For | Against |
|---|---|---|
| A filter in each layer | It goes wherever the layer is copied | A probe asks 10 to 20 filters, and their false positives add up. All six copies hash every key of every table at each merge, though rising keys are never probed. |
| A filter beside each image | One look-up | The same hashing, and a tenth more bytes in each merge. A start must still read the records above. Both change the format that peers copy. |
| **A file for each segment that is probed** | Only one copy of six writes, and only for keys that are probed. It can be lost or damaged at no risk. | Another copy that takes the probes over starts with nothing. |

Only the last was built. [It had been turned down](cold-keys.md#the-race) since a filter has to be brought forward through layers that were merged meanwhile.
That turned out to be short. For each page, a layer has every record of its range, or an image and every record after it. So either all the later keys are there to add, or there is an image to make a new filter from.
The walk that makes filters in bulk does both: it is a restore from an empty file.

A file is saved again when the later layers are twice its size and a sixteenth of the segment. So a restore reads about three times the filters, or a sixteenth of the segment more than them.
Just after a deep merge it reads more, until the next save.

## What could make a saved filter wrong
| Danger | Defence |
|---|---|
| A torn or damaged file | Each chunk has a checksum. The restore ends at the first bad one. |
| Another segment's file, or another name | Each chunk names its disk, segment and slice. |
| Older files are restored over the directory, and the log goes on differently | The slice is in the layers when it is saved. A start removes any file that is ahead of them, before it takes log. |
| A filter that was renewed from the tail lacks keys which only that abandoned log removed | Such filters are left out of the file. |
| A later release hashes differently | A test pins a key's bits. |

One case is open: such a restore over newer files, followed by a run of an *older* release, which would not remove the file. Filters are therefore saved only once the cluster is upgraded,
and a start also removes a file whose slice has been annulled.

## What still stands in the way
- While a group's home is down, its probes go to a copy without filters, which reads pages and goes round the segment as before.
- A node answers probes as soon as it starts, and reads pages for those whose filters it has yet to restore.
- The leaf that a split leaves behind still costs a read, at its first false positive.
- At 4 TB, by arithmetic, a filter and its entry take 2 to 3.5 bytes a key in memory, as its leaf is full or half full. That is about 130 GB over the fleet for a UUID index of 49 billion keys, and not 52.
