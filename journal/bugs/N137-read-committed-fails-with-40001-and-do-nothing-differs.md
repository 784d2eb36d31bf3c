# N137: `ON CONFLICT DO NOTHING` may overlook an update, and waits by chance

Found by a model reading the project's records.

## How it showed
`ON CONFLICT DO NOTHING` may overlook an update, and waits by chance behind a mere `FOR UPDATE`: "nearly always" once the holder has written tens of thousands of rows. `READ COMMITTED` can fail with `40001` after 200,000 changes on the node, which is seconds at peak. (`docs/sql-differences.md`)

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N137-read-committed-fails-with-40001-and-do-nothing-differs.py`, which is expected to fail.
