# J5: nearly full storage refuses a lone DROP TABLE or TRUNCATE of a table with many partitions

Found by a model testing storage nodes.

## How it showed
**Promise:** docs/runbook.md, DiskFull: `DROP` and `TRUNCATE` are refused "Never, in a transaction that does little else". They are the runbook's way out. **Needs:** plain use, on nearly full disks.
**Shows:** A table of 1,461 daily partitions, with two indexes beside its key, has filled the disks. `TRUNCATE rides` and `DROP TABLE rides`, each alone, get `53100` three times in a row. 2 of 2, with `journal_mb` at 96. With 16 they got it too, and passed on a retry (2 of 2), and 1,000 partitions were enough. With 365 both passed. **Control:** 30 partitions.

## Cause
`Need::unless_dropping` (`crates/engine/src/commit/room.rs`) lets a drop through only up to `MAX_DROP_BYTES`, 1 MB, and the drop's own writes to the catalog count against that. By reading, so do those of `DROP SCHEMA … CASCADE` over many tables.

## Fix
A drop may log two more pages for each tree that it drops, if what it writes outside the catalog is within the old limit. What it logs ahead is let off too.

## Test
`a_truncation_of_many_trees_works_when_nothing_else_does_but_carries_no_load_with_it` in `crates/engine/tests/engine/room.rs`.
