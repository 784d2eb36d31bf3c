# K201: the old region writes while it cannot reach its archive

## How it showed
The manual admitted it, and a model checking such admissions showed it: with the source's mount gone, a plain `promote` succeeded after 3 s, and the source acknowledged all of 40 further payments.

## Cause
`promote` without options meant "after a disaster". It could not tell a dead source from one that was cut off, and assumed the first.

## Fix
Plain `promote` now takes over only from a source that has stopped. If the source adds nothing to its archive, it refuses, and leaves no claim that could stop production later. `--accept-loss` does what it did before.

Behind that option, a source that cannot reach its archive still writes until it can. Fencing it would take a lease in the archive, and [that was rejected](../one-record-for-each-handover.md).

## Test
`a_plain_promotion_refuses_a_source_that_cannot_stop_and_leaves_no_claim`, in `crates/sim/tests/regions/handovers.rs`.
`after_a_disaster_sequences_skip_and_the_old_region_stops_and_says_what_only_it_has`, in `crates/ledgerline/tests/cluster/regions.rs`, now expects the refusal first, and then adds the option.
