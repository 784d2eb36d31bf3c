# A transaction's outcome

**Decision.** A transaction that has asked for an id writes one empty row, named by that id, with its commit. `pg_xact_status` reads that row.
A transaction that does not ask pays one test of an `Option` at its commit.

## The problem
A client whose `COMMIT` gets no reply, as in a failover, could learn the outcome only from a key of its own. `txid_current()` gave a number, and nothing recorded what became of it.
Programs that poll an outbox also need `pg_snapshot_xmin`, so as not to pass a row that commits late.

## The options
Only the last was built, and none was timed.

| Record | For | Against |
|---|---|---|
| The commit's place in the log as its id | Nothing is stored | The client needs the id before the commit. |
| A bitmap, as in PostgreSQL | Two bits an id | Commits that share a row would queue on its lock, or the applier would need a new kind of write. |
| A row at the start, which the commit deletes | Only aborts take room | It takes a second commit, which must be durable before the id is shown. |
| **A row at the commit** | It is cut off exactly when its commit is, and replicas and snapshots get it as any row | Nine bytes of key an id, and a delete later. 100 million are kept. |

## The smaller choices
| Question | Chosen | Rejected, and why |
|---|---|---|
| What is "in progress"? | On the writer, a set in memory, by term. A new term's set is empty, so all that the old one left open is aborted. | Waiting for the old session to end: the deposed node may never answer. |
| How does a snapshot or a replica know that set? | The writer stores it, at most every 100 ms and only after an id has ended. A snapshot adds the rows that came later. | Asking memory gives the present, and not the statement's snapshot. Storing only the lowest open id would make one long transaction cost every call a scan of all ids since. |
| Where does a transaction that only read write its row? | In another transaction of the same term | In its own, SERIALIZABLE would validate its reads, and fail readers that pass today. |
| What of ids from before the first row? | Their status is null, as for ids that are too old | "Aborted" would be false. |

Upserts that return `xmax` draw an id for a row that they update, so they now write this row too.

## What a review found
- **A poller's condition read the snapshot again for every row,** with a confirmation from storage each time: 3,000 rows took 0.95 s. The result is now kept for its snapshot.
- **An imported outbox lost its order.** The source's last row had the id 892 and the next row here had 25, which a poller has long passed. `import --finish` now skips the source's ids.
  The horizon is written before the counter. In the other order, a failover between them would leave billions of ids for a snapshot to list as open.
- **Not mended, and known only from reading:** in a rolling upgrade, an older release may be the writer after the first horizon. Its `txid_current()` writes no row, so those ids later count as aborted.
