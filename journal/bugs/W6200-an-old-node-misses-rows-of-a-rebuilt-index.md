# W6200: a node of 0.2.0 misses the rows of an index that a new writer has rebuilt

Found by a model testing upgrades.

## How it showed
One database node was upgraded and became the writer. A search for a Russian word on the replica, which still ran 0.2.0, then found 0 of 5 rows.
After going back, as the guide allows, the writer found none either, and a unique index on a function of `make_timestamptz` admitted a duplicate.

## Cause
`rebuild_outdated_indexes` in `sql/src/ddl/outdated_indexes.rs` runs at each takeover, while other nodes may still run 0.2.0 and compute the old keys. W2850's fix brought it.
Only that entry says that going back needs a `REINDEX`: neither the changelog nor the guide does.

## Fix
None yet. Upgrade every replica before a new node becomes the writer. After going back, run `verify`, and `REINDEX` what it names before its table takes writes.

## Test
`checks/known-bugs/W6200-an-old-node-misses-rows-of-a-rebuilt-index.py`, which is expected to fail.
