# W14200: the upgrade stops a region whose forced source is long shut down

## How it showed
A model testing the fixes of regions moved production to east under 0.3.0, forced west there, and shut west down for good. East went on alone until it was upgraded, and then stopped. No region took commits. It is a regression.

## Cause
The second fix of [W13702](W13702-an-upgraded-standby-takes-over-beside-a-resumed-source-of-0.3.0.md) takes a resumption at the end of an old predecessor's archive for a new order, whatever its age.

## Fix
When a region first records a takeover that 0.3.0 made, it looks for a resumption in the predecessor's log. If there is one, it records that first, as the handover which that release did not make.
The takeover is then the later record, and that resumption never counts. One that comes after the record still stops the region, even if its maker is down by the time that it is read.

Counting a resumption only while the predecessor's archive grows was the other idea. It would still have stopped production for an old region that is kept running for some other use.
Such a region now writes beside its successor, as it did under 0.3.0, until it is upgraded itself. The manual says so.

## Test
`a_resumption_without_a_handover_stops_the_successor_only_if_it_followed_the_takeovers_record`, in `crates/sim/tests/regions/handovers.rs`. It fails with the fix taken out.
