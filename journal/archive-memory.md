# The archive's memory

**Decision.** A storage node maintains a group's archive only if it has packed that group twice running. A node with an archive gives freed memory back after a second,
and keeps each cached pack in a block of its own size.

**Problem.** The manual gives a node that archives 0.6 GB more than its peers. One had 2.3 GB after 22 minutes, and was still growing ([W5900](bugs/W5900-an-archiving-node-outgrows-its-memory.md)).
And a pause of the object store made all six copies swell together, so that one memory limit could kill them all.

All figures are single runs of the `edit` build on a machine with several times more work than cores.

## One node does the merges
When a round is late, the leader offers it to each further copy, and any order gave that node the group's whole maintenance. Six nodes took some 4,000 payments a second, and the store paused for 15 s.

| | Written by each of the five other nodes afterwards, MB | Their growth, MB |
|---|---|---|
| Before | 43 | 103 to 159 |
| Only a node that packs twice running | 1 | 2 to 30 |

A flag in the order that marks it as a hedge was the first idea. It needs a second rule for a first choice that always fails, and the node can tell by itself: a hedge is never asked for the next stretch.
I argued that six copies could not take turns for ever, and was wrong. After an outage they can, and nothing was then merged ([W8750](testing/lifetimes-repair-and-maintenance.md)). So a node also takes a group on at its eighth lone pack.

## The growth
Nine nodes took 1.1 MB a second of updates that do not compress. The table has the largest node's resident memory in MB, and in brackets that of the largest node which does not archive. Each row adds to the one above.

| | After 10 minutes | After 15 | After 20 | After 30 |
|---|---|---|---|---|
| Before | 996 (260) | 1,122 (260) | 1,288 (260) | 1,386 (264) |
| Freed memory goes back after a second | 612 (197) | 800 (192) | 903 (239) | 1,031 (240) |
| Each pack in a block of its own size | 760 (169) | 654 (186) | 725 (272) | Not run |
| No huge pages (`MIMALLOC_ALLOW_THP=0`), which is not the default | 478 (89) | 511 (98) | 544 (113) | Not run |

The first guess was that the allocator's delay was all of it, and a run of 450 s seemed to agree. The long run did not. By reading, a pack was a vector that had doubled and was then shrunk, which the allocator
does in place, so the cache's 288 MB could hold twice that. Huge pages account for some more, since a small allocation brings 2 MB back. They stay on, as their worth to storage's CPU has not been measured.

**What is left.** The budget is not enforced. It is the cache, and four merges that each hold up to 64 MB of input and a piece of 24 MB, and a long job beside them.
No run with the last change was longer than 20 minutes, or had the main job's rate.
