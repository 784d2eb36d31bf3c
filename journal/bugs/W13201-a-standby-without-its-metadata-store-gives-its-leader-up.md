# W13201: a standby without its metadata store gives its leader up

## How it showed
A model testing the operator's tools stopped a standby's metadata store, and switched the source over twice. The standby then had no leader, served nothing, and could not be forced.

## Cause
A standby must be in a later epoch than its source. It gave its epoch up when the source reached it, whether or not another could be claimed. A new standby began only two epochs ahead.

## Fix
The standby takes a lead of 16 epochs at its start, and renews it when half is used, but only while its store answers. If the lead runs out without the store, it stops applying, says why, and can still be forced.
A region that is promoted a second time in one epoch also waits for the store before it gives that epoch up. It still needs the store to take commits.

## Test
`a_standby_outlasts_its_sources_failovers_without_its_metadata_store`, in `crates/sim/tests/regions/times.rs`.
