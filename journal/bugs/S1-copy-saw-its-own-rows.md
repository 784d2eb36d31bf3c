# A stable function saw the rows of the `COPY` that called it

## How it showed
Found by a model testing SQL's features. `COPY … WHERE NOT loaded(bill)` stored only the first line of each bill.

## Cause
The condition was evaluated with a new snapshot for each row. And `COPY` kept a snapshot only for the functions of
defaults, checks and triggers, by a list of its own.

## Fix
The condition is evaluated in the writer's state, and the writer asks the one summary of a write's effects
([design](../rules-of-a-write.md)). That also mends domains' checks, generated columns, index expressions, triggers'
conditions, and functions that are declared immutable but read.

It has a cost. A `COPY` that calls an immutable function now keeps a snapshot, as one with a stable function did. So
beyond a transaction's bound it must move its table, even a new one, and cannot if that has triggers or foreign keys.

## Test
`crates/sql/tests/scripts/copy_snapshots.sql`.
