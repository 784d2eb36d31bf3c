# A statement's own log does not end its snapshot

The log that fills a new table or index is left out of the count against `snapshot_log_mb` while that tree exists.
A pass over a table whose writers are locked out moves on to a newer snapshot as it goes.

**Problem.** The writer counted all log against every snapshot ([snapshot-horizon.md](snapshot-horizon.md)). A statement that
reads one table and fills another logs as it reads, so it ended itself once its output passed the limit. With the limit at 32 MB and
a table of two million rows, `CREATE TABLE AS`, `ADD PRIMARY KEY` and each `ALTER TABLE` that rewrites failed with `72000` on an idle cluster.
A dump adds primary keys after the rows, so a restore left its largest tables without them, and a payment that was sent twice was posted twice.

**What the limit is for.** It bounds what folding would give back. A spill goes to a tree that nobody can read yet, and its log
is that tree's contents, which storage keeps whether or not a snapshot is open.

**Options.** They were weighed by argument, and only the last two were built.

| Option | Against |
|---|---|
| No limit for a running statement | Payments beside a slow statement would grow the disks without bound. |
| Leave a transaction's spills out until it ends | Of two builds side by side, the first to commit ends the other. |
| Allow as much more log as the volume has grown | Log and pages are not in proportion, so a build may still end itself. Ordinary inserts would earn an allowance too. |
| **Leave a tree's spills out until the tree is freed** | Alone, it fails `pg_restore -j`: one `ADD PRIMARY KEY` frees the tree that a `COPY` has just filled, and that log then ends another. Tables that are too small to spill count too. |
| **Renew the snapshot of a pass under a lock** | Alone, it does nothing for `CREATE TABLE AS` and `INSERT … SELECT`, whose sources others may write. |

**The count.** The applier tells the volume which fraction of each batch fills which tree (`engine/src/commit/loads.rs`). A fraction, since
headers are then included: one per cent of a load of 2 TB would be over the default limit. Records do not say whose they are, so a round that also has
other commits is shared out by the size of their writes. `Retention` keeps those bytes by tree with each of its marks. When the tree is freed, by a drop, a rewrite
or a rollback, they count from where they were logged, so a snapshot that was taken after the load is not ended by the drop.

**The renewal.** `TableReader` serves rewrites, index builds and the checks of new constraints. If its transaction has a lock that
keeps writers out, every later snapshot has the same rows, and the cursor takes one four times a second. `VALIDATE CONSTRAINT` has no such lock, and keeps its snapshot.

**Paths that log ahead.**

| Path | Why it does not end itself |
|---|---|
| `CREATE TABLE AS`, materialized views, `INSERT … SELECT` and `COPY` into a new table | Spills are left out, with the pages of their long values. |
| Rewrites, index builds, a `COPY` that moves its table | The same, and the pass renews its snapshot. |
| Large `UPDATE`, `DELETE`, and `INSERT` into an old table | They log only in the commit, after their last read, and staging takes the newest view at each step. That log counts against other snapshots. |
| `CREATE INDEX CONCURRENTLY` | Each 500 rows are a transaction. |

**The bound.** A snapshot holds back `snapshot_log_mb`, plus the log that has since filled trees which still exist. That log can be more than
the tree: keys in no order split pages, and a transaction may update its own new table again and again. So while a disk is full
all log counts, against 256 MB, and a load can then end itself.

**Not covered.** A replica is not told of loads, and counts them against its own snapshots, as does a replica that has taken over, for the log before that.

**Tests.** `crates/ledgerline/tests/cluster/loads.rs` has one test for each rule and one for the bound. Those in `protocol/src/reads/retention.rs` check the arithmetic.

**What each rule gains.** With neither, all three tests get `72000`. With only the count, the pass beside other commits still does.
With both, and the limit at 32 MB, the statements above succeed, and so does `pg_restore -j 4` of a Farepath with three million payments; a payment that is then sent twice is posted once.
The cost in speed was not measured.

**A second reading** looked for rows that a renewal misses or repeats, and found none. Six kinds of slow DDL (rewrites, index builds, new checks and keys, `CREATE TABLE AS`) each read 100,000 rows, some with long values,
for 4 to 14 s beside a session that logged all the time, with the limit at 32 MB and transactions going to disk at 200 KB. The table was committed, or had the transaction's own uncommitted writes, or was its own new table. Sums over all columns were the same before and after in all 18 runs.
