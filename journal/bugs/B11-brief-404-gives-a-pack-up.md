# B11: a pack that was away for a second was given up for good

A model testing backups found it.

## How it showed
A pack gave 404 for 5 s at its merge. With it back, its commit could not be restored.

## Cause
Three failures made it lost, and three retries take a second.

## Fix
The failures must also span a period of upkeep, 160 s. So a true loss gets its new base that much later. A pack that
comes back after that is still ignored: keeping it would keep every later manifest too.

## Test
`a_pack_that_is_away_for_a_minute_at_its_merge_is_not_given_up` in `crates/sim/tests/scenarios/archive.rs`.
