# W13200: a source that was down for two hours forgets its standby

## How it showed
A model testing the operator's tools kept a source down for three hours, by the clocks. Back up and idle, it looked for claims only every 16 s. A promotion ran out of its grace, and the source acknowledged a commit 8 s later.

## Cause
A standby's word that it follows is dated by the source's newest manifest, and believed for two hours. It repeated that word once an hour by its own clock, while the archive's time had leapt.

## Fix
The standby repeats its word and its hold whenever the archive's time has advanced by an hour. A source that was ever followed lists its terms in every round, so it hears either at once. That costs an idle one three more listings in 16 s.

## Test
`a_source_that_returns_from_a_long_outage_is_as_quick_to_stop_as_before`, in `crates/sim/tests/regions/handovers.rs`.
