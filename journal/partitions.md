# One plan for all partitions

**Decision.** A statement is planned once, over the partitioned table, and locks only that. Its scan and its write rules are copied for each leaf,
renumbered to that table's columns. A run finds its leaves by a search of the bounds, and pays nothing for the others.

## The problem
A ledger that grows by 400 GB a day had no way to drop a month. Payments must not pay for that by the partition.

## Options
Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Rewrite the table as a `UNION ALL` | Each run visits every branch, and writes and row locks need one target |
| One tree, with the partition as a prefix of the key | `ATTACH` and `DETACH` would copy rows |
| Lock each leaf when a run first reaches it | The snapshot is already taken, so DDL on a leaf would fail READ COMMITTED statements |
| Lock the named table; DDL locks its ancestors too | Chosen. Long DDL on one leaf, or a long `ATTACH`, keeps out all who write through the parent |

`tableoid` and the partition constraint are expressions over the key, so the executor and `verify` need no case for them.

## Figures
Farepath with `payments` and `entries` hashed: `bench --riders 50000 -T 6 -c 32 -p 16`, the `quick` profile, six storage nodes on a RAM disk.
Other work loaded the machine, less with each run. **The drift is larger than any difference, so these do not show the ratio to plain tables.**

| Run, in order | Partitions of each table | Payments a second |
|---|---|---|
| 1 | None | 60,384 |
| 2 | 100 | 84,169 |
| 3 | 1,000 | 107,997 |
| 4 | None | 100,476 |
| 5 | 100 | 139,222 |

Beside 2,000 inserts a second, dropping a partition of 200,000 rows took 2.6 ms, and one of two million 10.7 ms. The slowest insert in that second
took 13 ms, against 7 to 20 ms in the others.

## A wrong guess
Mapping a leaf's dropped columns to no place in the parent's row seemed to concern only encoding. Decoding wrote to those places too, if the stored row
ended before them. Generated schedules found it in their first minute.
