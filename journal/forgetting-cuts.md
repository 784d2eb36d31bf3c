# The history keeps a thousand cuts

**Decision.** The leader forgets all but the last 1,000 cuts. Whatever shares no cut with the volume any more is not used.
It [has since come to keep 4,000](bugs/N141-the-simulator-was-weakened-in-98025f1c.md) while a voter is away.

**Problem.** Every fence carried every cut. A writer that crashes each second makes 50,000 in a day, and a switchover then took 2 s ([W261](bugs/W261-history-is-never-pruned.md)).

## Options
| Option | Verdict |
|---|---|
| Merge cuts at one point | Tried earlier. Lengths no longer compared histories, and nodes reported lost commits. |
| Send a node only the cuts that it lacks | The metadata still grows, and is rewritten each second. Not built. |
| Forget what every seated node has passed | A dead node stays seated on six nodes, so nothing is bounded. Unseated disks, replicas and the archive still need a rule. Not built. |
| **A fixed number** | Chosen. It needs no bookkeeping, and one rule covers all who are left behind. |

Cuts after the thousandth carry their number, so lengths compare as before, and a younger volume stores the same bytes. A cut has its claim's nonce, so one cut in common proves all before it.

## Who can be left behind
A pruned history never calls a live slice annulled, but it may call an annulled one live. So the question is who can still hold one.

| Holder | What happens |
|---|---|
| A disk that was away | It is condemned. Each later cut was on four other copies, so it is not needed. Nothing shows whether its log forked, so its files are set aside, which pages. |
| **The journal of a node that was never away** | We nearly missed this. Replay drops annulled slices by the history, and the journal may not have been flushed. So a node adds the leader's cuts to its own, and keeps any that annuls a frame which it would replay. It saves its open frame before it learns a cut, so that no frame spans one. |
| A database node that was paused | It ends, and starts with an empty cache. |
| An old copy of the metadata | It has fewer cuts than the disks, and is refused as before. |
| An archive that is behind | It is left as it is, and a new timeline begins. It vetoes only by its position. |
| An archive that is ahead | It vetoes. |
| A witness of `rebuild-metadata` | It counts as disagreeing, so the rebuild is refused while that node answers. |

## Checks
A unit test holds pruned histories against whole ones. `sim/tests/scenarios/long_history.rs` plays a thousand failovers for the disk, the journal, the database node and the archive that is behind.
It fails if a node forgets the cuts that its journal needs.

A quarter of the random seeds keep only two cuts. With that limit forced on 1,570 seeds, none gave a wrong answer or lost a commit, and in one run of eight a disk was set aside.
Five met the table's costs: four archives began a new timeline, and one volume waited, as condemned disks came on top of a lost zone. Once a cut is forgotten, a seed therefore demands neither
an unbroken archive nor progress without a zone.

A second reader found that a node which learnt an unnumbered history of 0.1.0, of more than 1,000 cuts, pruned it and lost its length. A node now keeps at least as many cuts as it is taught.
