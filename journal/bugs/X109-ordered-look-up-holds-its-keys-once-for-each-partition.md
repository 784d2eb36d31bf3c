# X109: `id = ANY($1) ORDER BY id` on a partitioned table holds its keys once for each partition, uncharged

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: "A node has one budget for all its clients". **Needs:** plain use.
**Shows:** 1,000 hash partitions, an array of 50,000 ids, and `LIMIT 3`. The writer has grown by 2 GB after 4 s (2 of 2). `ORDER BY id FOR UPDATE` of 20,000 ids took 727 MB before a timeout of 2 s ended it.
Without the order there is no growth, but every id is sought in every partition: 5,000 ids take 1.9 s.
**Control:** on a table that is not partitioned it takes 0.06 s and 11 MB.

## Cause
`ScanningPartitions::start` in `crates/sql/src/exec/scan/partitions.rs` opens all leaves for a merge. For each, `key_prefixes` in `exec/scan/mod.rs` encodes and keeps the whole array, and charges nothing.

## Fix
The keys are encoded once, under `metered`, and all leaves read that one list (`exec/scan/key_prefixes.rs`). The list of a plain table is charged too, and pruning has checkpoints.
Each key is still sought in each partition that pruning keeps, as in PostgreSQL.

## Test
`small_budget::partitions_share_their_conditions_and_their_list_of_keys`.
