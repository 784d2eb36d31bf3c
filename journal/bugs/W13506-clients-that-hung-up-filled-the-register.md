# W13506: clients that hung up filled the register

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
Connections that ended without a goodbye alternated with others. The register outgrew what the store takes, and a node that restarted served no gateway.

## Cause
Such a connection's end is not recorded, so each leaves a gap between two ranges. I had counted only the open sessions as gaps.

## Fix
A period ends early once it has 8,192 ranges, and the oldest period's go with its keys. Under such churn the ticket of a session without a node lapses sooner.

## Test
`ends_that_leave_gaps_do_not_grow_the_register_without_bound` in `crates/server/src/tickets/register.rs`, which was not run against the old code.
