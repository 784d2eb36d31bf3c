# W13116: a cancel that reached the node with its request was lost

Found by a model testing clients and connectors.

## How it showed
The writer stalled for 0.2 s while a gateway's client sent an update and cancelled it. The update went on to wait for its lock, and committed. A direct client's was cancelled.

## Cause
A node hands a link's signals over before its channels' bytes, so that a cancel cannot strike the request which follows it. The session was thus idle when its cancel came, and ignored it.

## Fix
A cancel says how many of the channel's bytes its client had sent. The session keeps it for any message that begins before that point, and such a message joins no group. That also replaced the gateway's timer, which sent a cancel 50 ms behind a request that had waited.

## Test
`a_cancel_that_overtakes_its_request_strikes_that_and_no_later_one` in `crates/ledgerline/tests/cluster/gateway/holds.rs`. It fails against the build before this fix, and the finder's script passes now.
