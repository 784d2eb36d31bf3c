# Tables are checked an entry at a time, in steps

**Decision.** `ledgerline verify` looks each row up in each index, and each index entry up in the table. It does so
in steps of about 20,000, and each step has a snapshot of its own.

*Large tables are now [compared by sums of hashes first](key-ranges.md), and few entries are looked up.*

**Problem.** A bug in the SQL layer left a unique index with a duplicate, and rows that the index lacked.
Every checksum was right, and nothing could have found the damage but a query that happened on it. The
check has to run on a live volume of terabytes, so it can hold neither one snapshot for hours, which
makes every storage node keep the whole log, nor anything in memory that grows with the table.

**Options.** Only the last was built, so the others have no figures.

| Option | Against it |
|---|---|
| Sort the entries that the table should have, and merge them with the index | All reads are sequential, but it needs one snapshot for the whole table, and a spill as large as the index. |
| Compare a hash of the two, or use a Bloom filter as amcheck does | It needs one snapshot too, and a hash does not name the bad row. |
| Look each one up | A read from storage for nearly every look-up, once the trees outgrow the cache. |

A look-up compares two trees within one snapshot, and needs nothing from any other step. So steps can be
far apart in time and on different nodes, and damage that lasts is found by the step that comes to it.
To make the reads bearable, a step sorts its look-ups and asks for the pages of 48 at once.

The pages' order is checked by a walk of its own. A scan trusts the fences in the inner pages, so it
passes over a misplaced key without a word, and could not be used for that.

**Measured,** once, in the `quick` profile on a machine that was busy with other work. The table had three
million rows of about 250 bytes, a unique index on a hash of the key, and a foreign key. The replica's cache was 64 MB.

| Rows and index entries | Time | The replica's peak memory, before | After |
|---|---|---|---|
| 6,001,000 | 271.5 s | 150 MB | 173 MB |

That is 22,000 a second, for an index whose order has nothing to do with the table's. At that pace a
billion rows with one such index take a day. Several runs can each take some tables with `--table`, but
one table is not split among connections.
