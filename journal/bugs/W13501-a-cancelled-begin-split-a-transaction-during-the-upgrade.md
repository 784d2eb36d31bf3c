# W13501: a cancelled BEGIN split a transaction during the upgrade

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
Through a new gateway to a node of 0.3.0, a pipeline's held `BEGIN` was cancelled. Its updates then committed one by one, and left half a transfer.

## Cause
The gateway counts on the next node to look at the requests that it has dropped. That release ignores them.

## Fix
A node promises that look in a note, which 0.3.0 never sends. Without the promise the gateway drops no request, and the session ends with the cancel.

## Test
`no_request_is_withdrawn_from_a_session_whose_next_node_would_not_look_at_it` in `crates/link/src/conversation.rs`, which was not run against the old code. The finder's script passes now.
