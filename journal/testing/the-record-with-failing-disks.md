# The record under load, with failing disks

A model that had not written the code tried 0.3.0 on real processes, with four cores of a busy machine. It found [W13005](../bugs/W13005-ids-under-key-share-were-out-of-order.md), [W13004](../bugs/W13004-ids-under-an-inserted-key-were-out-of-order.md), [W13003](../bugs/W13003-a-group-outgrew-the-headroom.md), [W13000](../bugs/W13000-one-unreadable-sector-keeps-the-volume-closed-after-a-power-cut.md), [W13001](../bugs/W13001-a-disk-that-cannot-be-read-keeps-its-votes-for-ever.md), [W13006](../bugs/W13006-a-group-locked-rows-past-a-limit.md), [W13002](../bugs/W13002-status-calls-a-failed-disk-full-and-says-to-free-space.md).

## What held
**The record.** Eleven runs had 14.6 million answered requests, 5.2 million committed payments and 150 rounds of faults. No acknowledged commit was lost, no rule was
broken, `verify` passed after each run, and no node panicked. Sound stretches ran at 8,000 to 65,000 requests a second, with pipelines up to 1,000 deep.
- **Requests:** grouped transfers with running balances and ids, beside ordinary ones at all three levels; retried keys; amended and commutative fee rows; upserts and deletes with
  an exact model; races for unique keys; cascades; spilled updates; sequences; and reads on every node, grouped and not. Three runs added DDL, cancels and terminations, and one a gateway.
- **Rules:** acknowledged means present, and an error absent; each key once; whole transactions; no stale, torn, backward or undone read; ids in each account's order; no orphan.
  The checker caught all four rows that were deleted to test it, which is its only test. The load has no call of the forms of W13004 to W13006, and did not meet W12001.
- **Faults:** kills, pauses, stutters and switchovers of the writer; the writer, a zone and a node together; ragged quorums at a failover; kills of all nodes; one-way cuts; reset
  connections; the metadata store down; old and wiped disks. There were 6, 9 and 12 storage nodes, caches of 2 to 512 MB, and journals of 4 to 64 MB.
- **Failing disks,** in five of the runs, with 42,000 injected errors: failed and torn writes, failed reads, bad sectors, failed fsyncs, creations, renames and unlinks, hung calls, and the writer's temporary files.
  With a zone out, a voter that failed its writes lost its seats in about a second.
- **Apply workers.** Their number follows only the cores, and not `threads`, so four cores give two. Five runs had 4 to 7, through a preloaded `sched_getaffinity` that overstates the cores.
  The program was unchanged and stayed on the four cores, so those workers were interleaved more than parallel.
- Scattered multi-row inserts that groups can run did not stall journals of 1, 4 or 16 MB.

## Leads
- With a zone out, a voter whose layer writes hang, while its journal works, stopped commits for about 7 s once its journal was full. One whose reads hang cut the rate by three quarters for 3 s. Once each.
- A client that pipelines a groupable routine of 13 ms took other clients' one-row updates from 27 ms to 520 ms at worst, and to a fifteenth of their rate, 2 of 2 times. None timed out.
- By reading, when a transaction's spilled locks cannot be read, other transactions that lock rows of that table get `58030` (`reveal_spilled`). Promise 221 says "only its statement".
- By reading, a rename that takes effect and still reports `EIO`, as on NFS, makes `Store::install` delete the layers that the new manifest names.
- A group's 70 MB of splits is also admitted as needing no room, so it may fill disks so far that `DROP` stops. That is W12000's cause.
- Not tried: the loss of unsynced writes, delayed or lossy links (this kernel has no netem), etcd, six real cores, and K272 to K282.
