# W9771: two snapshots that came too late vouch for each other

## How it showed
It was found by reading. Two clones or snapshots of one moment are made at once, just as that moment passes the retention. Both commands succeed, and the pages that they need have been deleted.

## Cause
A maker puts its record and then reads the horizon. It let a batch behind the horizon pass if another snapshot had the same batch, as a clone of an old snapshot needs.
But that other record could be just as late, so each maker took the other's word. A record that a killed maker had left unchecked did the same, and its rerun never read the horizon.

## Fix
A maker whose check has passed puts a blank *confirmation* beside its record. Only a confirmed snapshot vouches for a batch, and a rerun checks a record that has none. Collectors still spare every record.

## Test
`snapshots_that_came_too_late_do_not_vouch_for_each_other`, in `crates/archive/tests/archive/named.rs`.
