# W1204: the console shows moved and removed nodes as down, and a healthy cluster as unavailable

Found by a model testing the operator's tools.

## How it showed
**Promise:** P348; docs/operations.md, "A new address needs nothing". **Needs:** an operator's step: any `remove`, or a new address.
**Shows:** three storage nodes move, and a replica is removed. `status` is healthy. The console says "unavailable", with all four down (2 of 2). A running `restore --config` does not return either if three nodes move meanwhile (2 of 2, waited up to 170 s; no script). **Control:** restarts in place.

## Cause
`Observer::known_nodes` (`ledgerline/src/status/observer.rs`) lets the file, read once at the start, overrule the registrations.

## Fix
For the console and a running restore, the registrations overrule the file. So the console does not list a node that has never started, though `status` does.

## Test
`nodes_are_added_drained_and_removed_under_load` in `crates/ledgerline/tests/cluster/operations.rs` asks the console at its end. Only the script, which passed with the fix, moved nodes.
