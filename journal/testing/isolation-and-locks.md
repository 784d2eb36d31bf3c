# Transactions: isolation and locks where triggers, cascades, cursors and parallel work meet

Release 0.2.0 (9a1d0d8e), beside PostgreSQL 15. The scripts use `rig.py` and `ledger_rig.py`. Each was `BROKEN` in 3 of 3 runs, and `ok` in its one run
with `--control`. The causes are from reading the code.

### W1100 LOSS: a row that moves out of a referenced partition leaves an orphan, if its child's partition is being detached
**Promise:** P103, P163: foreign keys hold under concurrency, on partitions too. **Needs:** a rare mixture: a key from a partitioned table to one partition of another, and a detach.
**Shows:** `holds` refers to `open_accounts`. While `holds_1` is being detached, an update moves the account to `closed_accounts`. Expected `23503`, as on PostgreSQL. Got: it commits, and `ledgerline_verify` finds a row with no parent. **Control:** the detach commits first.
**Cause:** `write_target` in `crates/planner/src/bind/write.rs` locks partitioned children in advance against just this, but goes by `target.children`. `Target::with_partitions` in `bind/partitions.rs` does not add `moves.departure.children` to those, and an update that assigns no referenced column has none of its own. So `meet` locks the child late, and checks it without the partition. **Script:** `W1100-orphan-when-a-parent-moves-while-its-childs-partition-is-detached.py`

### W1101 WRONG: write skew under SERIALIZABLE, when a key has no partition yet
**Promise:** P99. **Needs:** a rollback to a savepoint, beside a new partition. PostgreSQL 15 has this hole too, but P99 has no such exception, and scans here close it.
**Shows:** A updates account 15 by key, finds none, rolls back to its savepoint and parks the credit. B adds the partition, and opens the account with all that is parked. Both commit: the balance is 0, and 500 stay parked. A caught "no partition" error of an `INSERT` does the same, and so does `ATTACH` (once each). **Control:** the partition exists.
**Cause:** `ScanningPartitions::start` in `crates/sql/src/exec/scan/partitions.rs` notes a read of the parent's own tree. `leaf_with_key` there, and `route` in `exec/modify/row.rs`, do not. Only the table's lock kept their answer true, and the rollback frees it. **Script:** `W1101-write-skew-when-a-key-has-no-partition-yet.py`

### W1107 WRONG: write skew under SERIALIZABLE, when a check that refused a row is dropped
**Promise:** P99. **Needs:** a caught error, beside a migration that also moves rows. It was not compared with PostgreSQL, which probably allows it.
**Shows:** a check refuses A's payment, and A parks it. B drops the check, and posts all that is parked. Both commit, and the payment stays parked. A rolled-back delete beside a new foreign key or trigger is alike (seen three times). **Control:** the limit is a row that a trigger reads.
**Cause:** the catalog's reads are not noted, and `Transaction::rollback_to` frees the table's lock that guarded them. `count_unguarded_reads` in `crates/engine/src/transaction/guarded.rs` counts only rows. A cure that makes a freed table lock a read of the definition would mend W1101 too. **Script:** `W1107-write-skew-when-a-check-that-refused-a-row-is-dropped.py`

### W1103 HANG: ALTER TYPE … ADD VALUE stops all writers of the enum's tables behind one open transaction
**Promise:** P126; sql-differences § DDL, "Waits". No page mentions this lock. **Needs:** plain use.
**Shows:** a batch has inserted a payment and stays open. A label is added. Another insert waits until its `lock_timeout`. PostgreSQL locks no table. Deletes of the tables' parents wait too. `ADD ATTRIBUTE` also stops readers (once). **Control:** another enum.
**Cause:** `alter` in `crates/sql/src/ddl/types/enums.rs` queues for `Exclusive` on each table that stores the type. That is deliberate: it keeps an old plan from meeting a new label, as in W1102.

### W1102 PROMISE: after an enum gains a label, an older snapshot gets XX001 on sound data
**Promise:** P98. **Needs:** plain use at `REPEATABLE READ`, beside a migration.
**Shows:** after the snapshot a label is added, and rows get it. `FOR KEY SHARE` of such a row, in a table with a unique column, gives `XX001`. So does deleting its parent. PostgreSQL gives the row, and `23503`. **Control:** the label is older than the snapshot.
**Cause:** `Locker::lock` and `confirm_no_key_update` in `crates/sql/src/exec/lock.rs` decode the newest version with the snapshot's labels. `confirm_unaltered` in `crates/catalog/src/store.rs` looks only for swapped labels. **Script:** `W1102-old-snapshot-gets-data-corrupted-after-an-enum-gains-a-label.py`

### W1104 PROMISE: two copies of one payment deadlock, if only one has ON CONFLICT
**Promise:** P126; sql-differences lists no such deadlock. **Needs:** plain use, with a primary and a unique key.
**Shows:** a plain `INSERT` and one with `DO NOTHING`, of the same single row, wait for an attempt that rolls back. One gets `40P01`. Four clients that merely raced with the same batches got it 3 times in 600 statements, and PostgreSQL never. **Control:** both are plain.
**Cause:** `insert_row` in `crates/sql/src/exec/modify/row.rs` holds the secondary arbiters while it waits for the primary key. A plain insert takes them the other way round. **Script:** `W1104-two-copies-of-one-payment-deadlock.py`

### W1105 PROMISE: a nested partition that was detached concurrently accepts rows beyond its ancestors' bounds
**Promise:** partitions: "as in PostgreSQL 15". **Needs:** an operator's step.
**Shows:** a month of euros takes a row in dollars. PostgreSQL gives `23514`. **Control:** a wrong month.
**Cause:** `run` in `crates/sql/src/ddl/table/partition/detach.rs` calls `bound_as_condition` for one level only. **Script:** `W1105-detached-nested-partition-accepts-rows-beyond-its-ancestors-bounds.py`

### W1106 PROMISE: a partitioned table takes fillfactor, and PostgreSQL then refuses its dump
**Promise:** P126, P163. **Needs:** an operator's step.
**Shows:** `ALTER TABLE parent SET (fillfactor = 50)` succeeds, where PostgreSQL gives `22023`. The dump restores into Ledgerline, but not into PostgreSQL. **Control:** the option is set on the partition.
**Cause:** the check of storage parameters in `crates/sql/src/ddl/table/mod.rs` (line 88) does not ask whether the table is partitioned. **Script:** `W1106-dump-of-a-partitioned-table-with-fillfactor-is-refused-by-postgresql.py`

## What held
- **Load:** 71,890 acknowledged commits at all three levels, with cascades, triggers that increment, moving rows, savepoints, forced workers and 230 rewrites and rebuilds, with `spill_bytes` of 60,000 or a cache of 4 MB. The writer was killed or paused 17 times, and storage nodes 9 times. No commit was lost, no refused one was stored, and 5,962 audits were right. The disks were in memory, so this says nothing of power cuts. A first run is left out: its workload broke its own invariant.
- **Pairs of DDL and DML:** some 6,300 pairs in up to three schedules each, judged by `ledgerline_verify` and by serial runs. No broken constraint, and no skew but W1101's and W1107's.
- **Rechecks after a wait:** 1,640 generated schedules beside PostgreSQL, of which over 400 waited. Only errors differed: 8 times, `40001` or `40P01`.
- **Reads under SERIALIZABLE:** all 618 generated queries and caught writes whose answer another commit changed got `40001`.
- **Which rows are locked:** 2,200 generated steps with cursors, savepoints, handlers, runs and spills. `SKIP LOCKED` probes agreed with PostgreSQL's, leaving aside key-share locks that only it holds on parents.
- About 100 written schedules. After `DETACH … CONCURRENTLY`, a `REPEATABLE READ` reader keeps its rows and its foreign key gets `40001` (the lead of checks.md). N176 did not show, in one schedule.

## Leads
- A window over a `FOR UPDATE` subquery reads one row further ahead than PostgreSQL (`Windowing::load`). After `FETCH` and `ROLLBACK TO`, the next row comes unlocked. PostgreSQL does that too in other shapes, so there is no script.
- M104 also shows when an update merely moves a self-referring row to another partition. Its fix should cover that.
- A `SERIALIZABLE READ ONLY` transaction that wrote only a temporary table gets `40001` at its commit.
- Of 43 statements of DDL, only `ADD VALUE`, `ADD ATTRIBUTE` and `ATTACH` blocked more than PostgreSQL's, and none blocked less.
- Not tried: N177 and switchovers, change streams of increments, `SET NOT NULL` under a valid check, and a large `COPY` that moves its table beside other sessions.
