# W13700: an upgraded replica of a standby refuses reads of an idle source

## How it showed
A model testing the fix for [K211](K211-a-standby-region-serves-balances-of-any-age.md) upgraded a standby's replica before its leader, as the manual says. With the source idle, it refused every read, while `status` showed no lag.

## Cause
That fix has replicas learn the region's time from the log, and a leader of 0.3.0 logs none unless the source commits. Its author had seen this, and meant only to list it among the upgrade's steps.

## Fix
A replica whose logged time is 6 s old lists the source's archive itself, and takes the time of its end if it has that batch.
Waiting for the cluster's wire version would have been simpler. But a standby records none until it is promoted, so an upgraded one would have gone on serving data of any age.

## Test
`a_replica_finds_out_by_itself_that_its_source_is_idle`, in `crates/sim/tests/regions/times.rs`.
Only the finder's script was seen to fail without the fix.
