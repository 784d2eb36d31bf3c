# W11101: a restored copy could sign production's tickets

Found by a model testing the gateway, on release 0.3.0. It was a security hole.

## How it showed
A gateway stood before production and a copy of its backup. A plain role logged in to the copy, was made superuser there, and took the first superuser's identity. When the copy stopped, the session moved to production with that identity, and changed a table that its role could not touch.

## Cause
The tickets' secret was a key in the catalog, so every backup, clone and standby had it. Neither the key nor the ticket named a cluster.

## Fix
The keys are drawn at random and kept in the metadata store, which no archive has. The cluster's id goes into each derived key. A copy of the disks does have that store, so each node that starts signs with a new key, and drops the old ones if the store is at a new address. Tickets of 0.3.0 are never accepted. [The design](../moving-a-session.md) has the options.

## Test
`a_ticket_is_useless_between_a_cluster_and_a_copy_that_trusts_the_same_gateway` in `crates/ledgerline/tests/cluster/gateway/tickets.rs`, and the unit tests of `crates/server/src/tickets/register.rs` for copies of the disks. The test of real processes fails against release 0.3.0. The finder's script passes now.
