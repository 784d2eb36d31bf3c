# The front group: tried, and not built

**Decision.** Every record is committed by its own group's six copies. A prototype that commits each batch on one small group made a commit cost the same on 18 and
1,000 nodes, but it breaks the design's rule that a commit counts only when each record is on four of its own group's copies (P2).
It is commit c636781c, on 24123688.

**Problem.** At 4 TB a batch reaches about 190 groups and 840 of 1,000 nodes. While a zone is out each group has four voters, so a commit waits for the
slowest disk among all those nodes. If disks stall 0.1% of the time, half of all payments take over 20 ms.

## The design
A batch goes whole to one group that holds no pages, and commits once four of those six copies have it and all earlier batches. Its slices follow to their
own groups four times a second, and the front group drops a batch only once four copies of each have them. Storage is told only that *settled* point, so folding,
digests and the archive keep their rules. A reader asks for a page as of the settled point, and applies later records from memory.

The prototype has one front group and the writer's reads. It has no recovery, and replicas cannot read with it. On 150 real processes with UUID keys,
all 17,346 payments were found.

## Measured
These runs have the real volume and storage code in the simulator, with round trips of 2.2 ms. Disks stall for 75 ms at random. Each cell is one run of 1 to 40 simulated seconds.

| Nodes | Design | Fsyncs a second | Messages a second | p99 in ms: all zones up, 1% stalls | A zone lost, 0.1% stalls | A zone lost, 1% stalls |
|---|---|---|---|---|---|---|
| 18 | Today | 8,107 | 16,467 | 5.6 | 19.7 | 76 |
| 18 | Front group | 2,071 | 4,653 | 6.0 | 6.2 | 66 |
| 60 | Today | 11,883 | 24,413 | 10.8 | 65 | 85 |
| 60 | Front group | 2,416 | 6,116 | 6.0 | 6.2 | 58 |
| 999 | Today | 172,671 | 371,375 | 14.0 | 93 | 115 |
| 999 | Front group | 6,295 | 20,857 | 6.0 | 6.3 | 61 |

The last column shows that it would need a second front group while a zone is out. Late slices must also go through the relays: when the prototype dialled 999 nodes under load, the p99 was 1.3 s.

## The other options
These come from a model of 1,000 nodes at 60,000 payments a second with random keys, and not from running code. A commit is late if a stall holds it up for over 10 ms.

| Option | Late commits with a zone lost and 0.1% stalls | Its price |
|---|---|---|
| Today, with a batch every 5 ms | 43% | |
| A batch every 10 ms | 45% | 2.5 ms more for each commit |
| Groups aligned on sets of six nodes | 43% | Every segment must move, and a lost node has only five sources |
| Leaves placed by heat | 43% (13% with rising keys) | A fifth more log, and uneven disks |
| A buffer that drains through the log | 0.8% | Twice the log, a new format, and every snapshot merges two sources |
| A front group | 0.4% | Twice the log on the wire, and recovery must be argued again |
| Three voters in each surviving zone, of which a commit needs two | 0.17% | Changes of membership into and out of that shape |

## Why it is not built
The last option removes the same tail, and keeps P2 as it stands. What only the front group gives is 27 times fewer fsyncs on a fleet of 1,000 small machines.
A fleet of 18 to 60 good machines does not need that.
