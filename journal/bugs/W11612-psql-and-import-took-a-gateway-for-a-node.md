# W11612: `psql` and `import` took a gateway's certificate for a node's

Found by a model that tested what the code assumes of its surroundings, on release 0.3.0. It was a security hole.

## How it showed
A gateway stood at the address that the operator's file had for a node. `ledgerline psql` and `import` logged in through it as the superuser, while `verify` refused.

## Cause
Both checked only the authority. That was enough until the authority began to sign gateways, whose keys lie on every application's machine.

## Fix
Both now demand the name `node.ledgerline`, as the other commands do. libpq is given that as the host, with the nodes' addresses beside it. An operator who names a host to `psql` gets `verify-full` against that name.

## Test
`the_operators_commands_do_not_take_a_gateway_for_a_node` in `crates/ledgerline/tests/cluster/gateway/access.rs`. The test of real processes fails against release 0.3.0. The finder's script passes now.
