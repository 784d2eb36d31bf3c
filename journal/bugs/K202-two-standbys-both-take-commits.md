# K202: two standbys both take commits

## How it showed
The manual admitted it, and a model checking such admissions showed it. With the source dead, two standbys were promoted five seconds apart, and each paid out the same balance.

## Cause
A standby learnt of a rival only from the source's stop, and a dead source logs none.

## Fix
A standby must create [the next record of handovers](../one-record-for-each-handover.md) before it takes over, and is refused if the last names another. With `--force` it adds a record all the same, and the first then stops.
A source that had stopped for one standby, and finds that the other won, names that one as its successor.

## Test
`of_two_standbys_only_one_takes_over_and_the_source_follows_or_yields_to_that_one` and `a_region_that_is_forced_over_stops_and_takes_no_commit_if_it_was_down`, in `crates/sim/tests/regions/handovers.rs`.
`of_regions_that_offer_a_handover_at_once_exactly_one_decides` is in the archive's suite. The model in `crates/region/tests/handovers.rs` fails if standbys ignore the record.
