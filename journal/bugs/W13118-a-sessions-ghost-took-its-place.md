# W13118: after an outage, a session's own ghost took its place

Found by a model testing clients and connectors. A gateway lost its network for 15 s, and gave its links up. The writer still had their sessions. When each came back, its old self counted against its role's `CONNECTION LIMIT`, and most got `53300`.

The cause is that of [W11106](W11106-a-move-was-refused-like-a-login.md), whose fix it shares. The old self is now also ended, since it has the session's pid ([W11107](W11107-a-drivers-pid-named-another-session.md)).
`a_ticket_outlives_its_channel_and_dies_with_its_session_on_every_node` in `crates/ledgerline/tests/cluster/gateway/tickets.rs` brings a session back to a node that still has it. The finder's script passes.
