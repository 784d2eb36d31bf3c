# W2850: the upgrade outdates indexes on mended functions

A lead from a model testing backups and upgrades.

## How it showed
A unique index on a function that calls `jsonb_populate_record` on a nested row admitted a duplicate after the upgrade.

## Cause
Its entries hold what 0.2.0 computed, and the mended function gives something else. As in W1306.

## Fix
A new writer compares such an index with its table, and rebuilds it if they differ. The changes to values since 0.2.0 were read for kin, so it takes
the indexes that reach any `populate_record`, `make_timestamptz`, a SQL function that returns a set of rows, or a partition's row. It follows calls by their spelling.

At first statements went on using these indexes, so a duplicate could enter before the rebuild. Now the volume has a record of those that are still in doubt (`catalog/src/doubts.rs`).
- Every node plans its queries without such an index. A write to its table waits if it is unique, for 30 s at most, and then gets `40001`; at once, if its transaction's own lock is in the rebuild's way.
  The rebuild lets foreign keys' checks through. At first it did not, and under load a parent's `DELETE` held it up for the whole 30 s.
- The record names its epoch, and holds only until a writer of another epoch has written a batch without carrying it on. Release 0.2.0 ignores it, so its terms put every suspect in doubt.
  An ordinary failover carries it on, and costs no wait. On a volume that this release has made it holds for good.
- If the rebuild of a unique index finds duplicates, or a row that its function refuses (W7200), its table takes only `DELETE` (`55000`) until the index is rebuilt or dropped. After any other failure the writer only warns (W6500).

| Dropped | Why |
|---|---|
| A mark on the index | 0.2.0 refuses a catalog with a field that it does not know, and would not clear a mark that it does. |
| Doubt them at every takeover | Each failover would stop their tables' writes for a whole reading. |
| Lock the tables from the takeover until the check | Most are GIN indexes on English text, which are sound. Their tables would be closed for nothing, and replicas would still be wrong. |
| Write the record at every takeover | A volume without such an index would commit when nothing was asked of it. |

**Costs.** Once in an upgrade, and on a new replica while the writer is old, those searches read the whole table, and writes wait for a unique index.
A writer that dies before it has carried the record on makes its successor do that again.
A statement on a table with an index on a user's function, or on a partition with any expression in an index, reads one more row.

An index that calls one polymorphic function on two types of one value is left to `verify`. So is one that a new database copies from its template before the rebuild.
Nodes of 0.2.0 cannot use the rebuilt index, which is [W6200](W6200-an-old-node-misses-rows-of-a-rebuilt-index.md).

## Test
`indexes_on_what_is_now_computed_otherwise_are_rebuilt`, and those in `crates/server/tests/server/earlier_indexes.rs`.
