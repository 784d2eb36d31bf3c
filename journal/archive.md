# Backing up from storage, a round at a time

**Decision.** Storage nodes copy the durable log to an object store, one copy of each group, in rounds that the leader calls about
once a second. A round is one object for each node that takes part, and then a manifest with every group's last slice. The same
nodes later merge those objects by group, add bases, and collect. Each batch's time is a record in the log. The rules are R18 to R21.

## The problem
Six copies replicate a wrong `DELETE` faithfully. A backup has to be at most 5 s behind, restore to any batch, open for reading
within 10 s at 4 TB, and cost the writer nothing. The log is spread over 400 groups on up to 1,000 nodes, and no storage node sees
a whole batch. So the hard part is not moving bytes, which are 10 MB a second at the peak. It is proving that a point is complete.

## Options
Only the choices in bold were built. The figures in these tables are arithmetic, for 400 groups and 60,000 payments a second.

| How a point is proved complete | Against |
|---|---|
| Count each batch's slices against its header, as recovery does | Storage drops headers at the durable point, and a slice that was pulled or flushed has none. A reader would have to open every group's objects to trust one point. |
| Each archiver says "nothing more up to the durable point that I was told" | It is false. A segment cannot see that it has missed an idle group's last slice. |
| A replica archives the feed, which has whole batches | Storage would not do the work, there may be no replica, and a replica cannot go back for what it missed. |
| **The leader hands out each group's last slice** | It is one message to a node in each second, and the last second of log waits for a writer. |

The leader knows which nodes answer, and it sets the floor. So it also chooses the archivers and holds back folding, and storage
needs no election. None of that is trusted for safety, since any copy's durable log is the same.

| Where a batch's time is kept | Against |
|---|---|
| In its header | The time would be lost, though the log was not, if nodes restarted while the store was away. |
| In the manifest, from the leader | The times of a writer's last second die with it, and that second is the one that people ask about. |
| **In a record for a clock page** | It is one more record in each batch, and every batch touches that page's group. |

| What is written each second | Requests a second | Against |
|---|---|---|
| An object for each group | 400 | At S3's list price of $5 a million, that is $170 a day. |
| **An object for each node, merged by group every 30 s** | 10 on nine nodes; up to 400 on a thousand | A second format of object, and merges. |
| Storage's own layer files, as they are flushed | A few | They come every 30 s, and have already folded records away. |

| How a busy page is kept cheap to read | Against |
|---|---|
| Only by bases | A fee account's page has gigabytes of records between two bases of a 4 TB volume. |
| An image when a merge finds many records | The merge must first read the page from the archive, with dozens of requests. |
| An image when a count of bytes runs over | The count is state for every page, and is lost at each takeover. |
| **An image with a chance of one for every 64 KiB of records** | The distance between images is only exponentially bounded: over 1 MB once in nine million. |

Storage's layer format was not reused whole. Its blocks are 4 KB for a disk, its checksum cannot carry a cipher, and it is one run of
bytes where a store wants pieces. The encoding of sorted records is shared, and so is the scan by which a copy reads a segment.

## What 4 TB costs, by arithmetic
The log is 0.9 TB a day at the peak rate. A record is written in a pack, and then in runs of 30 s, 4 min, 32 min and 4.3 h. A fifth
level would pass the limit of 1 GB for a run. That is five writes, of which only the last is kept. A group gets a base when its log has
outgrown the last one, so the volume is written again every 4.5 days of such load, and at least once in the retention if it changes
at all. With a week's retention the store holds up to 4 TB for each of three bases, and up to 11.5 days of log: 22 TB at the worst.
The first bases take 4 TB at 48 MB/s for each node, which is 2 hours on 12 nodes and 18 minutes on 78.

A page's chain then has a base, about 20 runs of the top level, up to 21 smaller ones and up to 30 parts. They are asked side by
side, in at most three round trips each. Opening takes 400 listings, 64 at a time, and about 60 manifests.

## Measurements
**The cost to the p99 at 60,000 payments a second was not measured here.** This is one run of a `quick` build, with nine storage nodes
and a folder for a store, on a 32-core machine with a load of 100 from other work. It reached 12,800 payments a second, so only
the counts and the shares of CPU mean much.

| Over 67 s | |
|---|---|
| Log, and bytes put in the archive | 1.84 and 2.97 MB a second |
| Requests a second | 27 puts, 9 gets, 41 listings, 9 deletes |
| CPU of all storage nodes; of their packing; of their merges and surveys | 0.676, 0.019 and 0.022 cores |

A second run, at 6,000 payments a second and a load of 50 to 75, gave an archive to a volume that had data. Its bases, 50 MB in
all, were there within 2 s. The lag then stayed between 0.2 and 1.0 s. The store was taken away for 35 s: every payment was
acknowledged, and within 2 s of its return the lag was 1 s again, with no gap.

## What went wrong
The simulator restores to random batches and times all through each run, and compares every page with its own log. It found these,
and no wrong page:

- **A catalog went stale within seconds.** Pages were read again after a merge had replaced their layers, but the clock page was not.
- **Expiry could overtake merging.** After a long outage a base was older than the retention before the parts under it had been
  merged. Their pieces expired, every merge failed, and no manifest was collected again. Log now expires only below the oldest manifest.
- **A gap was told from a lost object by a manifest that could have been collected.** A skipped stretch now leaves an empty layer.
- **The search for a window's first batch could leave the window,** if its objects expired meanwhile, and stop the process.

After those were mended 6,000 seeds passed, with 13,600 failovers, and each of six planted bugs was found within 27 seeds.
One failure was the check's own. It measured the retention from when batches were acknowledged, and the archive goes by when they were logged.

Three more came from reading. A search for a time went past an object that it could not read, and if that object then read well,
it ended at a batch after the time. A fixed patience of 1.5 s made every call to a slow store late, so that each round was written
twice. And a node read every manifest that had not been collected, without bound.

## A timeline ends at an accepted tear
An operator may let recovery go on from a durable point that lacks some slices (R17). The cut keeps its LSN, so the archive's end is not annulled, and the
archive would have gone on with slices that the volume no longer has. Restores would then have given pages that never existed.

The first idea was to compare the cut's digest with that of the newest manifest. That works only if both are at the same LSN. An archive that is a round
behind can hold the lost slices too, and the writer that accepted the tear may die before it archives anything. So the cut itself records that it is torn, in
a field that is absent otherwise, and any such cut after the newest manifest begins a new timeline. If the archive had none of the lost slices, that costs
one needless set of bases.
