# W11105: a switchover ended sessions that were just moving in

Found by a model testing the gateway, on release 0.3.0.

## How it showed
When a second switchover followed the first at once, about one session in 900 was told that its transaction had been rolled back. It had none.

## Cause
The welcome of a resumed session waited in the outbox like any reply. If the writer stepped down then, the outbox ended the session with `57P01`, which the gateway took for final. The gateway had a list of its own of the errors that are worth another try, one of five such lists, and it also lacked shortages of memory.

## Fix
A node waits for the welcome's clearance before it writes that. Every failure of a move is a `Refusal`, passing or lasting, which the node sends as `57P03` or `57P01`. The gateway knows only the first code. `SqlState::is_passing` owns the classes, for moves, commits' outcomes, refusals and grouped calls. The client for other servers keeps its list, since it judges PostgreSQL's errors.

On four crowded cores the finder's script then showed a second cause once: the writer that had just yielded was too busy to send a heartbeat for 0.3 s, and the gateway gave its link up. A writer that has announced its handover now gets 2 s.

## Test
The race has no test of its own in the suites, since it needs hundreds of sessions and dozens of switchovers. `crates/ledgerline/tests/cluster/gateway/generated.rs` fails if a switchover ends an idle session. The finder's script passes now.
