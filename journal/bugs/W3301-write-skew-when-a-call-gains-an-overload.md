# W3301: write skew when a call gains an overload

Found by a model that tested the mends of transactions.

## How it showed
Two `SERIALIZABLE` transactions commit, though one made an overload that the other's call would have chosen. So does 0.2.0.

## Cause
The catalog's rows that a transaction used count as read. That no other object had the name does not.

## Fix
None yet, and none was built. The catalog's keys are oids, so a name has no row to read. Looking the names up again at the commit would leave a gap before it is ordered.

## Test
`checks/known-bugs/W3301-write-skew-when-a-call-gains-an-overload.py`, which is expected to fail.
