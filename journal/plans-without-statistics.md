# Plans without statistics, and one way to spill

**Decision.** The planner keeps no statistics. It takes every table to be large, and a join changes its method while
it runs. Whatever outgrows memory spills through one external sort. That is still how a first plan is made, and
[statistics](statistics.md) have since been added over it.

**Problem.** A payment has about 12 µs for the SQL layer, so plans are compiled once and shared by all
sessions. `pay_ride` and its like are first run on empty tables, and their plans are then kept while the
tables grow to tens of millions of rows. Meanwhile `check.sql` must group 108 million entries by a column
that no index leads with, inside the gigabyte that the writer has beyond its cache.

**Options for planning** (only the last was built).
1. *Statistics, and planning again when they drift.* Needs sampling on the writer, shipping the
   results to replicas, and a rule for dropping shared plans; and a plan made at the wrong moment is
   still a disaster until then.
2. *Fixed rules.* An index look-up for each row is right for ten rows against a large table and some
   tens of times too slow for all of one table against all of another. A hash join is the reverse.
3. *Take every table to be large, and decide while running.* A join is planned both ways. It starts with
   look-ups, asks for the other table's size after 256 of them, and changes over to a hash or a merge
   once it has looked up a 64th of that table's rows. A hash table that outgrows its memory becomes a
   sort and a merge.

**Choice: 3.** The price is that join order is a guess from the conditions alone, and that a range on a
secondary index is used even when it covers most of the table.

**Spilling.** Hash joins and hash aggregates usually spill by partitions, each with its own code. Here
all that spills goes through one external sort on the keys' byte encoding. An aggregate keeps the groups
that fit, and sends only the rows of other groups to the sort, so accumulators need no way to be merged or
written. The output is then in key order, which lets `check.sql` merge it with `payments` unsorted.
Partitioning was not built, so its speed is not known.

**Measured** (2027-01-01, release build, one run each, on a 32-core machine that was busy with other
builds, load average 60 to 110; so these are hints).

| | Ledgerline | PostgreSQL 15 |
|---|---|---|
| `check.sql`, 4.4 million accounts, 10 million payments made by `INSERT … SELECT`, both run at once | 23.1 s | 33.7 s |
| Its full join alone, at 36 million groups of 108 million rows from `generate_series` | 53.9 s; the writer's peak memory rose from 77 to 325 MB | not run |

Ours had `work_mem` at its 64 MB and 1.6% more payments; PostgreSQL had its default 4 MB, its default
parallel workers and 4 GB of buffers.

In a profile of stock pgbench paying for rides on the same machine, the executor, the row writer and
value handling were 8.5% of the writer's samples, at 87 µs of writer CPU a payment: about 7 µs. With the
simple protocol, where each statement is parsed and planned, the largest single cost outside the kernel
was the parser's encoding of its tree as protobuf (5.9% of samples under TPC-B), then the allocator
(5.1%), then choosing among operator overloads (2.5%), which now tries an exact match first.

**Wrong guesses.** That bounding a batch by rows bounds its memory: 256 rows of large values do not fit,
so a batch is now also bounded by bytes. That a greedy join order is always quick to find: 900 tables took
over 15 s, which could not be cancelled, so the search now looks only 24 tables ahead.

**Not tried:** columnar batches; parallel scans. Statements with literals have since come to
[share plans](literals.md).
