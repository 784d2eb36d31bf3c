# A write was refused just after the metadata store was back

Found by a scenario of the simulator, once one more read at a volume's creation had shifted its timing.

## How it showed
`status` said that the store took writes again, and the next large insert still got `53000`.

## Cause
Commits read a copy of that fact, which the leader renewed only at its next tick.

## Fix
They ask the node itself, which they do only once the groups are full.

## Test
`a_long_value_that_fits_no_gap_between_the_used_pages_waits_for_groups_by_itself`, unchanged, which failed before the fix.
