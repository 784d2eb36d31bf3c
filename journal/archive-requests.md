# Fewer requests of the object store

**Decision.** Few nodes archive, each group is merged every 160 s at most in place of 30, one listing serves all groups, and an idle group is not looked at.
No object's format changed.

## The problem
A store bills by the request. On nine nodes with 400 groups an idle cluster made 21 requests a second, and one with 300 payments a second made 109. The target was 1 and 30.

## Measurements
Nine storage nodes and 400 groups as processes, a `quick` build, and versitygw on loopback. The machine had a load of 100 to 300 from other work, which affects the lag and not the counts.
They are the nodes' own `archive_requests`.

| Requests a second | Puts | Gets | Listings | Deletes | All | Lag: median, worst |
|---|---|---|---|---|---|---|
| Idle, before, over 3 min | 0.50 | 0.99 | 19.15 | 0.50 | **21.1** | |
| Idle, after, over 8 min | 0.25 | 0.01 | 0.02 | 0.22 | **0.50** | |
| 300 payments a second, before, over 4 min | 28.5 | 22.7 | 35.5 | 22.8 | **109** | 0.65 s, 1.5 s |
| The same, after, over 12 min | 8.0 | 6.7 | 0.12 | 7.1 | **21.9** | 0.57 s, 2.0 s |

Each busy run is long enough to take in one merge of every group's runs. The simulator's `archive_costs` holds nine nodes and thirty to the targets.

## What each change gains
These shares are arithmetic, for the busy cluster above. Only the whole was measured.

| Change | Before | After | Cost |
|---|---|---|---|
| All groups prefer nodes in one order, so two pack in place of nine. Each puts and deletes a pack, and reads a manifest, in every round | 27 | 6 | Two nodes write all the bases. On 24 nodes it is seven, and the first bases of 4 TB take 3 to 6 hours |
| Merges every two minutes at most, in place of 30 s | 60 | 15 | A read-only node asks up to 120 parts for a page in place of 30, and opens on up to 360 manifests |
| One listing of all layers, and of pieces only where a layer that had some has gone | 35 | 0.1 | Orphaned pieces are looked for in one group at each survey, so they stay a day longer |
| Idle groups are left alone for two hours, unless the survey finds a gap | 2, idle | 0 | None |
| An idle manifest every 4 s in place of 2 | 1, idle | 0.5 | `down` and a clone wait 2 s longer at worst |

The first two would have undone each other under real load. A node merged its parts from the packs in its cache of 96 MB. Two nodes that pack 8 MB a second for two minutes
outgrow that, and each part would then be a request: 400 a second. So a merge that misses a part fetches 512 kB of its pack, which holds the next groups' parts too.
Four merges run side by side, and would each have missed the same range, so they take turns to read.

## At 60,000 payments a second
Arithmetic said 55 requests a second. A real run that reaches every level of runs takes two hours and hundreds of GB, so it was measured in two steps.
A cluster with versitygw made 1,221,253 payments at 47,800 a second, and packed 138 bytes for each. The archive's test `costs` then sends log of that size
through the real packing and merging, into a bucket in memory: one node's 200 groups for one period, and one group for 64. It counts a delete for each put.

| Requests a second | Rounds, by arithmetic | Merges of parts | Merges of runs | All |
|---|---|---|---|---|
| Before | 8 | 25.0 | 24.0 | **57.0** |
| A period of 160 s, whole pieces in one read, pieces of 24 MB, and a cache of 192 MB shared among the merge's packs | 8 | 13.4 | 8.0 | **29.4** |
| The same with a cache of 288 MB | 8 | 11.6 | 8.0 | **27.6** |

The four changes of the second row were measured only together. Bases and listings are left out, and add about 1.5 at most by arithmetic, which is why that row was not enough.
The price is memory on the nodes that archive, about 0.6 GB by arithmetic, and up to 160 parts for a read-only node to ask. No rule of what is written or deleted changed.

## What still grows
- **With the bytes:** about one request for each MB.
- **With the groups:** four requests for each busy group in each merge.
- **With the fleet:** three a second for each node that packs, which is at most one zone's nodes, and at most one for each group. With 400 groups on 1,000 nodes that is about 230 nodes, or 700 requests.

| Not built | Gain | Against |
|---|---|---|
| Nodes send their parts to one that puts a single pack | The fleet no longer counts | A new path between storage nodes, and one link carries all the log |
| Parts go back in the replies to the leader | The same | The writer would move the data |
| One object for the runs of all of a node's groups | The groups no longer count | Layers would be found by an index and not by a listing, and collected only when all in an object are needless |
| A greedy cover in place of a fixed order | Perhaps half the nodes, on a large fleet | It needs state to stay put from one round to the next |
| Deleting in bulk | A third of the requests | S3 does not bill for deletes, and some stores lack the call |

## Stores that differ
- **403 for a missing object.** S3 answers so unless the role may list the whole bucket. A refused read is now followed by a listing of its folder, and the object is missing if that lacks it.
- **Listings out of order.** Paging went on from the last name seen. It now follows the store's own token, and sorts at the end. A listing that runs during a collection can still show a gap that the next does not.
- **Versioned buckets** keep what merges replace. The nodes could delete versions, but that would defeat what versioning is for, and need a right that they should not have.
  So there is a lifecycle rule in `deploy/`, which was not tried against AWS. The longer period also removes one level of runs, and so a fifth of what is rewritten.
- **A frozen store** made every copy of a group busy, which `status` reported as no copy being ready. It now names the store.
