# W9121: a long request that was half sent had an unknown outcome

Found by a model that read the two ends of a link side by side. It cost a needless doubt, and no data.

## How it showed
A client had sent 10 MB of a statement of 12 MB when a switchover came. It got `08007`, and the gateway logged that the node had broken the link's protocol. Nothing had run.

## Cause
The gateway takes back at most 8 MB, on the assumption that a node reads little ahead. But a node reads a whole message, of up to 256 MB, before it runs any of it, and it offered all that back.

## Fix
Both ends share one bound. A node that holds more does not give the session up. It ends it with `57P01`, which says that nothing has run.

## Test
`a_half_sent_request_that_is_too_long_to_move_is_known_not_to_have_run` in `crates/ledgerline/tests/cluster/gateway/sessions.rs`.
