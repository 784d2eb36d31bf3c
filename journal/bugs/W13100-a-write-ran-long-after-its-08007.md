# W13100: a write ran long after its 08007, and after the look that found nothing

Found by a model testing clients and connectors. It paid twice, and overwrote confirmed writes.

## How it showed
A gateway's machine lost its network for 11 s. Its clients got `08007`, connected again, found no payment, and paid. Seconds later the first payments committed too.

## Cause
The gateway gave its links up by closing their sockets, so its kernel went on repeating the unsent requests. The node ran whatever arrived, even from a link whose end had arrived with it.

## Fix
A link is now closed with a reset, which drops what is unsent. That alone would miss requests in a proxy, or in the socket of a paused node. So the gateway echoes each heartbeat, which tells the node that the link is kept for 10 s from then. Bytes that come more than 8 s after the last echoed heartbeat are not read until a fresh echo follows, and no byte is read from a link that has ended. Holding them, where ending the link would also do, lets a paused gateway go on with its sessions.

The echoes caused a bug of their own, which an existing test of a vanished gateway showed in one run of three. A gateway that hears nothing keeps repeating its last echo, and the node took each repeat for a sign of life, so that locks were kept for over 20 s. A link now counts as alive only while it acknowledges heartbeats.

A statement that has begun, and waits for a lock, can still commit after its client has lost the connection, as without a gateway. A gateway of 0.3.0 sends no echo, and keeps the bug until it is upgraded.

## Test
`a_request_that_its_gateway_may_have_given_up_waits_for_a_fresh_echo` and `a_node_reads_no_request_from_a_link_that_has_ended` in `crates/link/src/driver.rs`. They were not run against the old code. The finder's script passes now.
