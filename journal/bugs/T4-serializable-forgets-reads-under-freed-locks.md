# T4: SERIALIZABLE did not count what a foreign key's check had read

## How it showed

Transaction A tried to delete a rider, caught the foreign key's error, and archived the rider instead. B saw
the rider not archived and deleted the ride. Both committed, though no serial order explains that. A child's
insert, a parent's delete or a plain insert that succeeded and was rolled back to a savepoint had the same
hole.

## Cause

These read the newest rows and not the snapshot, and were not noted as reads, because a lock keeps their
answer true. A rollback to a savepoint freed the lock, and the client kept the answer.

## Fix

From its first savepoint on, a SERIALIZABLE transaction lists the rows and ranges that it reads under such
locks (`engine/src/transaction/guarded.rs`). A rollback turns those since the savepoint into ordinary reads,
along with the keys of the writes that it undoes. Reads whose locks are still held do not count, so a child's
insert still does not conflict with an update of its parent.

A transaction that writes nothing has its place at its snapshot, so its commit checked nothing. But it may have
caught an error about a child or a duplicate that its snapshot lacks, and so have seen a row both there and not there.
Once it has learnt anything of the newest rows in such a way, its commit checks its reads as a writer's does.

## Cost

A SERIALIZABLE writer that has rolled back to a savepoint fails with 40001 if another transaction has since
written what the undone statements checked, even another column of the parent. The list holds 65,536 entries,
and further ones count as reads at once. One whose writes were all rolled back may now fail at its commit too.

## Test

`crates/server/tests/schedules/caught_errors.txt`, which PostgreSQL plays too.
