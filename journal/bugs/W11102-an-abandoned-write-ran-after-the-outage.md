# W11102: a write that was cancelled and abandoned ran after the outage

Found by a model testing the gateway, on release 0.3.0. It overwrote confirmed writes.

## How it showed
With no writer, a client's deadline passed. It cancelled its update, heard nothing, and closed the connection. Its application then set the same row through another connection. When the writer came back the old update ran as well, often last.

## Cause
A cancel for a held request was only remembered, and sent 50 ms behind that request, by when a short write has committed. And a client that had left was dropped only if nothing of its was held.

## Fix
The gateway answers such a cancel itself, with `57014`, and drops the request. It also drops a held request whose client has gone. Behind more than it will buffer, it learns that from the socket's state, and from a notice each second, which a closed socket answers with a reset.

Two kin were closed with it. A writer that is handing over holds requests too, and forgot a cancel for them: it now gives the session back, and the gateway knows which returned bytes a cancel came for. And a client may send a transaction without waiting for the answer to its `BEGIN`. If only that were dropped, the rest would commit piece by piece. So the next node is shown the dropped requests, and ends the session if one began a block or changed a setting.

## Test
`a_held_request_never_runs_once_its_client_has_cancelled_it_or_left` in `crates/ledgerline/tests/cluster/gateway/holds.rs`, and `a_cancel_follows_only_the_returned_requests_that_it_came_for` in `crates/link/src/conversation.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
