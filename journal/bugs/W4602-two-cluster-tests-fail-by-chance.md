# W4602: two cluster tests failed by chance

Found by CI, on a loaded machine.

## How it showed
`an_idle_writer_that_is_short_of_copies_fails_its_health_check` never saw the check fail. Another test's `up` found one of its ports in use.

## Cause
Since F3's fix only groups with pages count for `/writer`, and a new volume's few pages need not be on the node that the test kills.
The testbed probed ports by listening on them, and a child that another test is starting keeps such a socket until it runs its program. Both causes are from reading.

## Fix
The first test fills its groups. The probe connects instead.

## Test
The tests themselves.
