# W9272: a gateway reads from a region that has stopped

## How it showed
After a planned move, the old region's `/replica` failed, but its gateway's replicas' address went on serving the state of the move, to old sessions and new ones.

## Cause
The gateway and the regions were written side by side. A gateway learns of a node's fitness over its link, and not from `/replica`.

## Fix
A node of a stopped region tells gateways what a sick replica does. Their sessions wait, and go on after `rejoin`. Those of `ledgerline` may end with `57P01`, since the promotion changed its stored password.
A direct connection still reads there, which is how its last commits are saved.

## Test
`a_gateway_sends_no_reader_to_a_region_that_has_stopped`, in `crates/ledgerline/tests/cluster/regions.rs`.
It first read as `ledgerline`, and failed one run in three. By hand, that role's four sessions ended for the changed password, as the gateway's page says, and another role's four went on. So it reads as another role.
