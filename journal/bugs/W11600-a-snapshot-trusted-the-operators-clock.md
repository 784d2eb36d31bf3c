# W11600: a snapshot lacked commits if the operator's clock was behind

Found in 0.3.0 by a model that tested the program's assumptions about its machines.

## How it showed
With the command's clock two seconds slow, every snapshot of a healthy, busy cluster lacked its last commits, and the command said nothing.

## Cause
The newest manifest was dated later than the command's idea of now, so the command did not wait.

## Fix
[The present is now found without clocks](../the-present-without-clocks.md).

## Test
`the_present_has_every_commit_from_before_the_call_however_slow_the_store` in `crates/sim/tests/scenarios/archive_maintenance.rs`. The old code lacks the function that it calls. It fails if that waits for only one new manifest.
