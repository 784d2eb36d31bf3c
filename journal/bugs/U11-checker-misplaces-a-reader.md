# U11: the checker of schedules reported a serial order as missing

## How it showed
One generated schedule in a million was reported as `no-serial-order`, though it had one.

## Cause
A transaction that only read had taken its snapshot in a block that was then undone. The search placed it at its first
surviving statement, and gave up after 2,000 other orders.

## Fix
The search starts with a reader at its first query, undone or not. A report says so if the search was cut short.

## Test
`a_reader_is_placed_at_a_snapshot_that_undone_work_took`.
