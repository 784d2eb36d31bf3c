# W1100: a row that moves out of a referenced partition leaves an orphan, if its child's partition is being detached

Found by a model testing isolation and locks.

## How it showed
**Promise:** P103, P163: foreign keys hold under concurrency, on partitions too. **Needs:** a rare mixture: a key from a partitioned table to one partition of another, and a detach.
**Shows:** `holds` refers to `open_accounts`. While `holds_1` is being detached, an update moves the account to `closed_accounts`. Expected `23503`, as on PostgreSQL. Got: it commits, and `ledgerline_verify` finds a row with no parent. **Control:** the detach commits first.

## Cause
`write_target` in `crates/planner/src/bind/write.rs` locks partitioned children in advance against just this, but goes by `target.children`. `Target::with_partitions` in `bind/partitions.rs` does not add `moves.departure.children` to those, and an update that assigns no referenced column has none of its own. So `meet` locks the child late, and checks it without the partition.

## Fix
None yet.

## Test
`checks/known-bugs/W1100-orphan-when-a-parent-moves-while-its-childs-partition-is-detached.py`, which is expected to fail.
