# W2405: a relay that cannot reach its lane is kept, and every commit takes 0.8 s

Found by a model testing recovery and repair on slow links.

## How it showed
**Promise:** the writer routes around a slow or dead relay in tens of milliseconds (P60, P11). **Needs:** relays, a zone out, and a cut among another zone's storage nodes.
**Shows:** With zone c out, zone a's storage nodes cannot dial each other. The writer reaches them all. Commits go from about 10 ms to 820, and stay there (2 of 2). A cut of one node alone did the same, for two of the zone's four (one run). **Control:** the same faults with `fan_out = "direct"`: 7 to 13 ms. **In 0.2.0:** Yes (1 of 1).

## Cause
`Relays::handle_relayed` in `crates/protocol/src/commit/relay.rs` takes the relay's own reply as proof that it works. `Leader::ship_new` in `leader/sending.rs` ignores `should_bypass`, and `ship_late` heeds it only from the second resend. Each of those two waits grows with `mean_wait`, to `MOST_PATIENCE`.

## Fix
A node that its relay has twice failed to bring a slice is sent its slices directly for 10 s, up to 50 nodes at a time. A relay that brings back only its own answers, while others of its lane answer directly, is replaced.
On real processes a commit now takes 31 ms. One in every 10 s tries the relay again, and takes about 0.1 s more.

The first version went around the relays of any node that was late. A writer that was slow to read then sent to 50 nodes directly, and its commits took 5 s, which `overload.rs` showed after a change of timing. The relay must now have answered without the node.

## Test
`commits_go_around_relays_that_cannot_reach_their_lanes`, in `crates/sim/tests/scenarios/slow_links.rs`.
