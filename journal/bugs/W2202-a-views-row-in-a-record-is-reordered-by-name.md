# W2202: a view's row in a record is reordered by name

Found by a model that tested the mends of commits' outcomes under faults.

## How it showed
It stores a second payment where 0.2.0 stores its reversal. PostgreSQL refuses the cast. It came with I3's fix.

## Cause
`in_order_of` takes any relation's row for a partition's. It should demand the fields of one of the target's partitions.

## Fix
None yet.

## Test
`checks/known-bugs/W2202-a-views-row-in-a-record-is-reordered-by-name.py`, which is expected to fail.
