# W1209: a restored volume has fewer groups than the original

Found by a model testing the operator's tools.

## How it showed
**Promise:** P214. **Needs:** plain use: a volume that has grown. **Shows:** 24 of 32 (3 of 3). Only empty groups should be concerned. **Control:** no growth under the load.

## Cause
A restore counts the groups that the newest manifest lists, and a leader listed none after the last that it had written to.

## Fix
A manifest lists every group of the layout. One that was never written to has a tail of zero, as it always could.

## Test
`groups_that_were_added_and_never_written_to_are_restored` in `crates/ledgerline/tests/cluster/restored.rs`.
