# A gateway takes a busy node for a dead one, and ends its sessions with `08007`

Found by a model testing at the limits.

## How it showed
**Kind:** promise.

**Promise.** A gateway is for thousands of connections, up to 60,000. `08007` is for a crash, or a node that is silent (`docs/operate/gateway.md`).

**What happens.** 4,000 sessions on the replicas' address each run a query of about 3 ms. No node fails and `status` stays healthy, but the gateway ends links as
silent, and each time about a thousand sessions get "the transaction may or may not have committed". One run had 3,123 of those in 30 s. The sessions reconnect, and it happens again.
Load that goes straight to the replicas does it too: an idle gateway ended 32 links in such a run.

**It needs** plain overload, with enough sessions on one link that a turn for each takes 2 s.

**Shown** 4 times of 4, once with `pgbench -c 1500`. **Control:** the same 4,000 sessions, connected directly, got 43,256 answers and no error.

**Cause.** The heartbeat is sent by the link's own task (`Gateway::keep_informed`, spawned in `spawn_at_seat`, `crates/server/src/links.rs`). That is an ordinary task on the event loop
that runs the link's statements, so it waits behind all of them. `Table::review` in `crates/gateway/src/routes.rs` gives a replica's link up after 2 s of that, and any link after 10 s.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11701-a-gateway-drops-the-sessions-of-a-node-that-is-only-busy.py) is expected to fail.
