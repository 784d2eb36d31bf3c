# W1105: a nested partition that was detached concurrently accepts rows beyond its ancestors' bounds

Found by a model testing isolation and locks.

## How it showed
**Promise:** partitions: "as in PostgreSQL 15". **Needs:** an operator's step.
**Shows:** a month of euros takes a row in dollars. PostgreSQL gives `23514`. **Control:** a wrong month.

## Cause
`run` in `crates/sql/src/ddl/table/partition/detach.rs` calls `bound_as_condition` for one level only.

## Fix
The check has the bounds of every level, but for those of a hash. A detached table that has partitions of its own got no check at all, and now gets one too, which its partitions inherit.

## Test
`crates/sql/tests/schedules/detached_bounds.txt`.
