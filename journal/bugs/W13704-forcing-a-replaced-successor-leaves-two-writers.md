# W13704: forcing a successor that was replaced leaves two writers

## How it showed
A model testing the record of handovers promoted east, forced west, and then forced east. Both wrote for good, and drew the same ids.

## Cause
A stop drops the region's promotion. So east recorded its return only in its own archive, which west does not read, and counted its margins from there.

## The first fix
Such a region found its last promotion in its own archive, and took over from that source again. That left three ways to two writers: either archive out of reach,
a promoted region that had called off a move of its own, and two regions with no source in common.

## Fix
All three had one cause: a region knew of one archive at most, and only while its duty happened to name it. It now keeps [its lineage](../a-regions-lineage.md), through stops and moves, watches every archive in it,
and renews its place in them when it is forced. If it knows of a rival and cannot make the record that stops it, `--force` refuses.

A region that cannot reach an archive still writes until it can. That is the stated limit behind `--accept-loss` and `--force`.

## Tests
`crates/region/tests/moves.rs`, whose mutants put the old rules back, and in `crates/sim/tests/regions/handovers.rs` the five tests from
`a_region_that_was_forced_over_stops_its_rival_when_it_is_forced_in_turn` on. The four new ones were not run on the old code.
