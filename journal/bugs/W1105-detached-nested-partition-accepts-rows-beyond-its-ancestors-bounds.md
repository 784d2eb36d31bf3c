# W1105: a nested partition that was detached concurrently accepts rows beyond its ancestors' bounds

Found by a model testing isolation and locks.

## How it showed
**Promise:** partitions: "as in PostgreSQL 15". **Needs:** an operator's step.
**Shows:** a month of euros takes a row in dollars. PostgreSQL gives `23514`. **Control:** a wrong month.

## Cause
`run` in `crates/sql/src/ddl/partition/detach.rs` calls `bound_as_condition` for one level only.

## Fix
None yet.

## Test
`checks/known-bugs/W1105-detached-nested-partition-accepts-rows-beyond-its-ancestors-bounds.py`, which is expected to fail.
