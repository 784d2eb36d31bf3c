# Long merges, and how many layers to keep

**Decision.** One task plans all merges and makes those of up to 128 MB. Two more take one longer merge
each: up to 2 GB, and of any size. Meanwhile the planner merges only above their inputs. A segment keeps
16 to 24 layers, where it kept 8 to 12, unless reads pay for fewer.

Which layers are merged [has since changed](merge-policy.md).

**Problem.** There was one merger. By reading, a merge of 10 GB held up the node's 199 other segments, which
each gained a layer at every flush. A damaged layer also stopped all merging of its segment.

| Option | Against |
|---|---|
| Interleave merges on one thread | Writes and fsyncs block the thread, and every segment could have a long merge open, with its extra disk. |
| Split a segment into ranges of pages | It bounds the extra disk far better, but a layer would no longer be as good as any other for its LSNs, which copies rely on. |
| **A task for each size** | The extra disk is still a whole segment, plus 2 GB. |

Only the last was built. Tests run overlapping merges under random faults, but no merge of 10 GB was timed.
An idle node takes a long merge at its least rate of 8 MB a second.

**Who pays for a merge.** A read that needs blocks of two layers now charges the lower one, because only a
merge that reaches down to it would have helped. Before, the upper one was charged, so reads paid for merges
that spared them nothing. A block from the disk counts as 2 KB of merging, and one from memory as 128 bytes.
Both are estimates. A fold that needs the page from lower layers makes 16 such reads at once.

**How many layers.** A model of the planner gave these bytes merged for each byte flushed. It assumes that 40%
of a flushed layer goes in its first merge.

| Bottom layer; length of the run (both in flushes) | 8 layers | 16 | 24 |
|---|---|---|---|
| 45; 100 | 1.85 | 1.69 | 1.44 |
| 45; 300 | 2.27 | 1.86 | 1.96 |
| 1,000; 3,000 | 4.55 | 2.78 | 2.70 |

A real cluster of six storage nodes had 20,000 riders with 600 rides, journals of 32 MB, and 15,000 payments a
second for 90 s. These are one run each, on a busy machine:

| Over all six copies | 8 layers | 16 |
|---|---|---|
| Flushed for a payment, bytes | 1,100 | 1,170 |
| Merged for a payment, bytes | 1,840 | 1,640 |
| Disk reads a page, by window | 1.2 to 2.1 | 1.2 to 2.1 |

**Wrong guess:** that this would bring a payment down to 3,400 bytes. The journals took another 1,690 and 2,250
in these runs, depending on the size of the batches, so **the total is 4,600 to 5,100.** What was merged is about one
rewrite of the bottom layers, which falls due when those above have grown to 60 to 100% of them. In a ledger
most of that growth is new pages, so the rewrite frees little. Counting the bytes that upper layers
supersede, and rewriting only for those, is the next thing to try.
