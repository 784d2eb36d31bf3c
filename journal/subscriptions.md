# Subscriptions, and moving in

**Decision.** One worker applies the stream, many of the source's transactions a commit, and each commit stores the position that it reaches.
Tables are copied first, from one snapshot, while the stream stands still. `import --finish` compares the rows before the pause, and not during it.

## The problem
A trial as a payments team found that moving 4 TB in by a dump would take it down for over a day. The targets were a first copy of 3 million rows a second,
a backlog of 100,000 payments a second, and a pause under 5 s.

## Measurements
PostgreSQL 15 was the source. Ledgerline had six storage nodes in memory, eight groups and the `quick` profile. The 32 cores were shared with builds, at the load shown,
so wall times say little. These are all the runs.

| First copy of eight tables, each of 1.1 million rows and no second index | Load | Seconds | Rows a second | Writer's CPU, µs a row |
|---|---|---|---|---|
| | 85 | 2.1 | 4.2 million | 1.1 |
| | 167 | 8.2 | 1.1 million | 2.3 |
| | 197 | 6.9 | 1.3 million | 1.8 |

That was before `COPY` had workers of its own. One table has one connection to the source, however large it is.

The backlog was 400,000 payments among a million riders. In the buffered runs a proxy held the whole stream back and then let it go, so that the source's speed did not count.

| Stream | A commit's size, kB | Load | Seconds | Payments a second | Writer's CPU, µs a payment | Of that, the worker's |
|---|---|---|---|---|---|---|
| Direct, committing whenever the socket is empty | 1,024 | 75 | 18.4 | 22,000 | 54 | Not known |
| Direct, gathering for 20 ms | 1,024 | 171 | 21.1 | 19,000 | 49 | Not known |
| Buffered | 1,024 | 217 | 17.3 | 23,000 | 45 | Not known |
| Buffered, under `perf` | 1,024 | 195 | 20.8 | 19,000 | 50 | 37 |
| Buffered | 1,024 | 187 | 16.8 | 24,000 | 40 | 31 |
| Buffered | **64** | 187 | 14.4 | 28,000 | 41 | 25 |
| Buffered | 16 | 156 | 14.3 | 28,000 | 45 | 24 |

- **The target for a backlog is missed.** It allows the worker 10 µs a payment. Its profile is flat, and the largest part is the search of a page, at 9%.
- PostgreSQL's sender took 25 to 50 µs of CPU a payment in the same runs, so it could not have sent 100,000 a second either.
- The first guess was that larger commits are cheaper. Past 1,024 leaves, though, a commit stages its rows on its own thread, which is the one that limits the stream.
- The gain from gathering is within the noise. A first reading showed a fivefold one, but it had left out threads that had ended.
- In the test that moves Farepath in from four payers, the pause was 1.4 s.

Not tried: dividing a commit's rows among workers by key, and folding several updates of one row into one.

## The choices
| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a copy meet the stream? | The copy stores its snapshot's position, and the stream leaves out that table's earlier transactions | PostgreSQL's slot and catch-up for each table. It keeps the stream going during a copy, but has five states, and tables are at different positions meanwhile. |
| Which client? | `postgres-protocol` and `rustls` | `tokio-postgres` has no replication mode. The load generator's client shares no code with the product, on purpose. |
| How are rows written? | By the functions that write one row, with the table's compiled rules | A prepared statement for each change would share cached plans that fire triggers. |
| An update of a missing row | Stops the subscription | PostgreSQL goes on, and the sides then differ unnoticed. |
| What would be refused? | Every statement of the dump is run under a savepoint, and rolled back | A list of features would go stale. |
| When are rows compared? | Under load, with the subscription stopped at a snapshot's position | In the pause, 4 TB would take hours. A snapshot here, with the stream going on, would pass `snapshot_log_mb`. |
| How? | Sums of 128-bit hashes in 65,536 buckets | A merge needs both sides sorted alike, and their collations differ. |

## What the generated test found
On its second run the subscription stopped at an update of a missing row. PostgreSQL shows a table as empty to a snapshot from before a `TRUNCATE` or a rewrite,
and a table may wait long for its worker. After a rewrite, nothing in the stream would ever have shown the loss. A copy now locks its table, checks that it has the snapshot's file, and otherwise starts again.

## What a review found
The stream held against long values, each replica identity, partitions, changing keys, and transactions of two million rows with 512 MB for clients. All faults but one were in `import`.

| Fault | Now |
|---|---|
| Ctrl-C between the comparison and the pause was swallowed, and the source was closed | One listener lasts for all of `--finish`, and also takes SIGTERM |
| A login that owned the database but was no superuser shut itself out, and could not open it again | It is refused at the start |
| PostgreSQL 18 refused its own clients' updates once a table with `REPLICA IDENTITY FULL` and a generated column was published. On 15, a generated key stopped the stream. | Both are listed before anything is published |
| Large objects that were made after the start were left behind in silence | `--finish` makes that list again |
| A second call with another `--from` took the subscription over, and forgot which tables were copied | It is refused |
| In a restored volume, `DISABLE` let `DROP SUBSCRIPTION` drop the original's slot | Only `ENABLE` takes the slot over |

Nothing can keep a superuser's `BEGIN READ WRITE` from writing to the closed source. The comparison covers rows, and not DDL that was run on one side only.
