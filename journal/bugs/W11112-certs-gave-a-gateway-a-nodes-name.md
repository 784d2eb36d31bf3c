# W11112: `certs` gave a gateway a name that the nodes had

Found by a model testing the gateway, on release 0.3.0. A model that tested the code's assumptions found it too, with the reverse order (W11607).

## How it showed
Nodes had a wildcard and an IPv6 address. Gateways were issued a name under that wildcard, and that address in another spelling. Nodes could also be given a name that a gateway had already.

## Cause
Names were compared as text, and only when a gateway's certificate was issued.

## Fix
`certificates/names.rs` compares as a TLS client does, and both kinds of issue use it. A renewal of the nodes' certificate checks only the names that it adds, so that an old mistake cannot make it expire.

## Test
`a_gateway_is_neither_a_node_nor_a_role_that_has_not_logged_in_through_it` in `crates/ledgerline/tests/cluster/gateway/access.rs`, and the unit test of `names.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
