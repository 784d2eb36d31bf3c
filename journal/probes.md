# Asking storage whether a key is new

**Decision.** An insert whose key no summary or filter on the writer can vouch for sends a *probe*: a page's id and a hash of
the key. The storage node answers from a Bloom filter of that leaf's keys, and the row is then logged blind (rule R14).

## The problem
With a random UUID under a unique index, each payment read one leaf only to learn that its key was new. At a quarter of the
benchmark's size that made 36,000 to 38,000 payments a second, against a target of 40,000. In another run, 45,000 reads a second
had saturated the one disk, and journals' fsyncs had waited behind them ([blind writes](blind-writes.md)).

## Options
The costs in this table are arithmetic, for the benchmark's 120 million keys in about 450,000 leaves.

| Option | What it spares | Against |
|---|---|---|
| A cheaper miss | Some of 20 µs on the writer | The disk read stays, and so does the frame that each open transaction holds. |
| A probe that storage answers by reading the page | Packing, sending, unpacking, the frame and its eviction | The disk read stays. |
| Filters on the writer, [which late keys have](key-filters.md) | Everything, even the round trip | At 10 bits a key they take the whole cache. At 3 bits they take a third, and a quarter of the inserts still miss. |
| A filter stored in each layer, as in an LSM tree | The page's read, even just after a start | Six copies would write filters for every table, and a probe would consult one in each layer. Each is a disk read unless it is cached. |
| **A probe, and filters that storage makes for the leaves that are probed** | All but the round trip, after a leaf's first probe | The filters take memory on storage nodes, and start empty. |

Only the last was built. It rests on the log's format: a record spells out each key that it adds, so a filter can follow its
page without ever seeing the page again.

## Choices within it
- **The answer is one bit, never the page.** A key that may be there costs a second round trip. The writer keeps a score, and
  stops probing while more than one probe in four fails, as with upserts of old keys.
- **The writer probes only while leaves are seldom wanted twice,** by the score that [already decides](cache-admission.md) whether to
  pack them. A leaf that is probed three times while its ghost lasts is read, since it is better cached.
- **Probes keep to two copies.** Page reads spill to all six under load. A probe that spills finds no filter, and so turns a look at
  memory into a disk read just when the disk is busiest.
- **A filter is made anew whenever its leaf is read.** Keys that moved away in a split stay in it until then, and only cause the
  false positive that brings that read about.
- **The network's task answers** if a filter can, so a probe wakes no reader thread.

## Measurements
[A later entry](storage-filters.md) has the runs at 40,000 a second, and what they changed. These are single runs of `quick` builds on a machine whose cores
were all busy with other work, so only the counts and the CPU mean much. The ledger had 40,000 riders with 600 rides, the writer's cache
30 MB, and each of six storage nodes a cache of 76 MB. It ran flat out with 256 clients for 10 s, which began 10 s after a cold start.

| | Payments a second | Misses a payment | Pages that storage read for a payment | Writer's CPU, µs | Storage's CPU, µs |
|---|---|---|---|---|---|
| Before | 9,218 | 1.03 | 1.05 | 186 | 134 |
| With probes | 13,648 | 0.02 | 0.41 | 135 | 106 |

The filters were still filling: they answered 65% of the probes. In a later run of about half a million probes, a twentieth went to the
four copies in other zones and nearly always found no filter, which led to the rule of two copies. That rule has a test, but was not measured.

    scripts/benchmark.py --rides 600 --uuid-keys --warmup 60 steady@40000 eightfold@512

## Limits, as first built
- **The filters are a cache, and at Farepath's full size most would not fit.** A leaf's filter took about 575 bytes with its entry, which is 2
  bytes a key. They may take half of `storage_cache_mb`, and do not grow with the data, so a node still needs under 1 GB for each TB. For 49
  billion keys the nodes in the writer's zone would need about 100 GB between them. With less, a probe that finds no filter costs storage the disk read
  that a miss did, and only the writer's share is saved.
- **Filters start empty,** after a storage node's restart or a failover to another zone. Until most leaves have been probed once, the disk is as
  busy as it was without them.
- A statement's probes were at first made one after another. [They now go out together](foreseeing-keys.md).

## Evidence
Half of the simulator's seeds probe wherever they can, and its referee compares each "absent" with the page that the log gives. Three
bugs were planted:

| Planted bug | Found by |
|---|---|
| The writer ignores the leaf's records in flight | The simulator, within 645 seeds |
| A flush takes records out of the tail before the filters have their keys | The simulator, within 130 seeds |
| The probe is made at the durable point, after a split has moved the key | **Not by 2,500 seeds.** A test of the engine now stages it, and fails with the bug. |
