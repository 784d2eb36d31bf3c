# A stable function's reads in a cascade did not count under `SERIALIZABLE`

## How it showed
Found by a model testing recovery and isolation. A payment was deleted while another transaction opened a dispute on
it, and both committed.

## Cause
A foreign key's action reads the newest rows, which count as guarded by its lock. It lent that snapshot to stable
functions, whose reads no lock guards.

## Fix
Under `SERIALIZABLE` a function is only ever lent the transaction's own snapshot, with its caller's view of the
transaction's writes. That is done where every function gets its snapshot, so it holds for triggers, checks and
defaults alike. Counting all reads of the newest rows was dropped, since keys' checks and DDL would then fail
needlessly.

## Test
`crates/sql/tests/schedules/counted_reads.txt`.
