# W13202: a subscription wakes after a move back

## How it showed
A model testing standby regions had noted it as a lead, and one testing the operator's tools made it a loss. A subscription waited after the first move, and the application changed its rows. The move back started it, and old changes overwrote those commits.

## Cause
A subscription waits if its cluster or site is another than the one that made it. After a move back, both are the same again.

## Fix
Every promotion erases the subscriptions' record of their site, before any client is served. So does a forced resumption, since the successor may have run them.

## Test
`a_subscription_waits_after_a_move_back_to_the_region_that_made_it`, in `crates/ledgerline/tests/cluster/regions.rs`.
On 0.3.0 it failed before its assertion, so only the finder's script was seen to show the bug there.
