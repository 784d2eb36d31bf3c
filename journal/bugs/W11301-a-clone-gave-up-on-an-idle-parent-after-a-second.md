# W11301: a clone gave up on an idle parent after a second

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
An idle parent took one commit while its store stalled for 2 s. A clone that was asked for just afterwards lacked the row.

## Cause
The command called the cluster dead 5 s after the date of its last manifest. An idle one publishes every 4 s, so as little as a second was left.

## Fix
[The present is now found without clocks](../the-present-without-clocks.md). Silence is counted from the call, on the command's own steady clock.

## Test
`the_present_has_every_commit_from_before_the_call_however_slow_the_store` in `crates/sim/tests/scenarios/archive_maintenance.rs`. The old code lacks the function that it calls. It fails if that waits for only one new manifest.
