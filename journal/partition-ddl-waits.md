# DDL on a partition waits outside the queue

**Decision.** A statement that must lock a table only because it is a partition's ancestor waits for the older transactions first, and joins the queue only for a moment.
That covers `ATTACH PARTITION`, `PARTITION OF`, and any DDL that keeps writers out of a partition.

**Problem.** A statement locks only the table that it names, so DDL on one partition locks all its ancestors. Behind one transaction of 5 s, `ATTACH PARTITION` held an insert into another
partition for 4.6 s, and so did an index on an old partition. PostgreSQL held it for none.

| Option | Verdict |
|---|---|
| Have each write lock the partition that it reaches, as PostgreSQL does | Not built. It would also free the other partitions while the DDL works, but costs every payment a lock for each level, and a plan would have to survive a change of its partitions. |
| Wait outside the queue, as a concurrent detach already does (`lock_all_when_free`) | Built. It changes two calls in `ddl/access.rs`. |
| Have all DDL wait so, such as `ADD COLUMN` behind a report | Not built. PostgreSQL queues there, and clients see that order: a query that is sent after a migration waits for it, and has its column. |

**What is left.** Once the statement has its locks it keeps them until it commits, so a plain index build on one partition still stops the writers of all. `CONCURRENTLY` avoids that.
Where long transactions always overlap, the moments in the queue grow until one outlasts them.

## Test
`crates/server/tests/server/partition_maintenance.rs` crosses seven statements with three kinds of older transaction, and writes at each level of the hierarchy.
