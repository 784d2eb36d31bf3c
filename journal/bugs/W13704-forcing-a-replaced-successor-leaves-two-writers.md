# W13704: forcing a successor that was replaced leaves two writers

## How it showed
A model testing the record of handovers promoted east, forced west, and then forced east. Both wrote for good, and drew the same ids.

## Cause
A stop drops the region's promotion. So east recorded its return only in its own archive, which west does not read, and counted its margins from there.

## Fix
Such a region finds its last promotion in its own archive, and takes over from that source again, under a new claim.

It cannot if either archive is out of reach. And a promoted region that calls off a later move of its own no longer watches its former source. The standing would need a field for both, which 0.3.0 could not read.

## Test
`a_region_that_was_forced_over_stops_its_rival_when_it_is_forced_in_turn`, in `crates/sim/tests/regions/handovers.rs`.
