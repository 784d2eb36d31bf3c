# W11202: a standby that returns takes over beside the source that was resumed

## How it showed
A model testing standby regions killed a standby just after its claim, took the source's archive away, and resumed the source with `promote --force`. When the standby and the bucket came back, the standby promoted itself with no command running.
It said that it had every commit. Both regions wrote from then on, and `rejoin` stopped neither.

## Cause
The standby took any archive that ended at a stop for its claim as leave to take over, however old. The source then saw the claim again, now marked as taken, and counted it among those that it had answered.

## Fix
[A record decides each handover](../one-record-for-each-handover.md). A standby takes over only within 10 s of an order, and only under a lease which shows that the source has not resumed.
The answer to a request no longer settles the news of a takeover, so a source that meets one stops.

A standby also logs a batch of its own before it claims. One that had lost its quorum used to stop an idle source all the same.

## Test
In `crates/sim/tests/regions/handovers.rs`: `a_standby_that_returns_to_an_old_stop_stays_a_standby_even_if_it_is_told_to_move`, `a_source_that_was_resumed_unseen_stays_stopped_once_its_standby_has_taken_over`,
`a_standby_that_was_away_takes_over_only_when_it_is_told_again` and `a_standby_that_cannot_write_does_not_stop_its_source`. The model in `crates/region/tests/handovers.rs` fails with either rule taken out.
