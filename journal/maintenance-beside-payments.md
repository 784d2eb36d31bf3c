# Partitions, streams and a large deletion, measured

These are from a release build of 5b65294a, with six storage nodes, real fsync and no replica. **Compilers shared the 32 cores and the disk,** at the load averages shown.
So CPU time is a fair guide, and rates and tails are not. Every run is given, in its order.

## Farepath in 100 partitions
`payments` was hashed by `id` and `entries` by `account`. Each run had a new cluster with a million riders: `ledgerline bench -T 4 --warmup 1 -c 256 -p 16`.

| Tables | Load | Payments a second | Writer's CPU, µs a payment |
|---|---|---|---|
| Plain; partitioned | 16; 16 | 151,000; 354,000 | 40; 38 |
| Plain; partitioned | 22; 28 | 85,000; 96,000 | 38; 40 |
| Plain; partitioned | 36; 40 | 87,000; 97,000 | 37; 42 |

By the medians of CPU time, partitions keep 95% of the plain rate, and 88% in the worst pair. The aim is 90%. The rates differ fourfold among themselves, so they show nothing.

## Dropping a partition under payments
Both tables had 100 ranges, and payments went to the last: `ledgerline bench -R 60000 -T 14 --warmup 1 -c 256 -p 4 -j 2`, at a load of 85. The old partitions of `payments` were dropped 3 s apart.

| Rows | `DROP TABLE`, ms | Slowest payment in that second or the next, ms |
|---|---|---|
| 1 million | 6 | 12 |
| 10 million | 12 | 10 |
| 1 million | 21 | 55 |
| 10 million | 13 | 22 |

The aim of a second is met. That of 50 ms was missed once, but seconds without a drop had up to 33 ms, and the run's last one 126. The disk's room was not watched.

## All of Farepath published
One cluster of a million riders took turns without a slot and with `pg_recvlogical` reading `pgoutput`: `ledgerline bench -R 60000 -T 5 --warmup 1 -c 256 -p 4 -j 2`, at a load of 35 to 39.
The lag is the time from `pg_current_wal_lsn()` until `sent_lsn` reaches it, in 20 samples.

| Payments' p99 without; with, ms | Writer's CPU without; with, µs a payment | Median and worst lag, ms |
|---|---|---|
| 18; 684 | 55; 57 | 14 and 50 |
| 408; 22 | 49; 63 | 12 and 19 |
| 10.4; 12.2 | 57; 64 | 12 and 16 |

The lag meets its aim of a second. One run of each kind fell behind its rate. The only undisturbed pair has a ratio of 1.17, which is too little to show the aim of 1.25.

## Deleting a million rows with three secondary indexes
The table had three million rows, and indexes on a scattered integer, an MD5 text and an integer of 100 values. **The aim of PostgreSQL's time is missed twentyfold.**

| Server | Load | Statement; commit, s | Writer's CPU, s |
|---|---|---|---|
| PostgreSQL 18 | 32; 44 | 0.65 and 0.52 in all. `VACUUM` then took 1.8 to remove the entries | |
| Ledgerline | 32 | 13.8; 2.5 | 13.0 |
| Ledgerline | 125 | 11.7; 1.9 | 13.0 |
| With `--spill-bytes 8000000` | 125 | 5.2; 1.8 | 7.6 |

- About a quarter of the CPU goes to finding each entry's leaf. That is wasted, since the transaction later spills and forgets those leaves.
- Spilling early avoids that, and keeps the index of writes and the lock table in the processor's cache. It was not made the default, since a spilled commit
  [holds back other commits to its trees](spilling-transactions.md), and its cost to them was not measured.
- Setting the bits of the files' filters took 6%, nearly all of it waiting for memory. They are now set a block at a time. The gain was not measured.
- The rest is flat. Even PostgreSQL's time with its `VACUUM` would need a path that locks ranges and sorts the entries once, with no buffered write for each.

Applying [a subscription's backlog](subscriptions.md) was neither changed nor measured again.
