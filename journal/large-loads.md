# A large COPY moves its table to new trees

**Decision.** Once a `COPY` has buffered 256 MB, and that is more than its table holds, the table is rewritten into
new trees and the rest of the load spills into those.

*This has been removed. [Any transaction now spills](spilling-transactions.md), which needs no lock on the table.*

**Problem.** Rows can leave a transaction's buffer before the commit only for a tree that it made itself. A plain
`pg_restore` makes its tables in one transaction and fills them in others, so it failed on any table over 1 GB.

**Options.** They were weighed by argument.

1. *Spill the buffer to a local file.* That is the general answer, for updates too. But the row locks must spill
   with it, and the commit must be applied from the file.
2. *Give every empty table new trees as a `COPY` starts.* Then a load of ten rows would lock out other writers,
   and two clients could no longer load one table together.
3. *Switch late,* and only if the locks are free at once.

**Choice: 3.** It reuses the rewrite of `ALTER TABLE`, and loads that are small or shared behave as before. The
first 256 MB are written twice. A large `INSERT` or `UPDATE`, or a load into a table with triggers or foreign keys,
is still bounded at 1 GB.

**Measured** with a `quick` build and a cache of 256 MB. A plain `pg_restore` of 1.3 million rows of 1 KB took 21 s with
`client_memory_mb = 1024`, where the switch comes at 64 MB, and the writer's memory peaked at 1.3 GB. At the default, a
`COPY` of 11 million short rows peaked at 3.2 GB, which is several times what it was charged. The likely cause is that
each spill during the rewrite copies the old buffer, and the allocator keeps what it has had.
