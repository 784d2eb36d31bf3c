# O103: `remove` says that a silent database node is removed, and it comes back as the writer

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: `remove` "takes any node out for good. Both wait up to a minute for a silent node". **Needs:** an ordinary fault, and an operator's step.
**Shows:** a replica is paused for 8 s. After 3.6 s `remove` prints "db-2 is removed", with no warning. The node wakes, registers again, and is the next writer, though it is no longer in the file (2 of 2). A paused writer and a paused storage node went on running too. **Control:** no pause.

## Cause
`remove` in `crates/ledgerline/src/commands/admin.rs` sends `Stop` once, for 2 s, and drops the outcome.

## Fix
`remove` repeats `Stop` until nothing holds the node's ports, and fails after a minute. A machine that cannot be reached at all may be gone for good, so its node is removed, and the command says that it must not run again.

## Test
`a_silent_node_is_removed_only_once_it_has_stopped`, in `crates/ledgerline/tests/cluster/slips.rs`.
