# A range that a parallel worker read was forgotten

## How it showed
Found by a model testing a ledger. Two `SERIALIZABLE` transactions each spent the same allowance.

## Cause
The worker's range was joined to that of an open cursor, which then overwrote its entry.

## Fix
A cursor replaces an entry only by a range that covers it, and otherwise adds another. That also protects a worker's
own entries from a cursor that outlives a hand-over. A piece that fails is read again by the session, so it loses
nothing.

## Test
`forks`, in the engine's tests.
