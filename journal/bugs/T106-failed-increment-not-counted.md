# An increment that failed on its row did not count it as read

## How it showed
Found by a model testing a ledger. A caught error parked a credit for an account that another `SERIALIZABLE`
transaction had just opened.

## Cause
The read before an increment was left for its caller to note, and one path of errors did not.

## Fix
The engine notes it as a guarded read, which counts once a savepoint is rolled back to. No error can be survived
without that, so no path can forget. Increments that are kept still do not conflict.

## Test
`crates/sql/tests/schedules/ledgerline_only/undone_increments.txt`.
