# W13503: a changed list of etcd's endpoints voided tickets

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
An endpoint was taken off the list, and the writer restarted. All its idle sessions ended.

## Cause
The whole list was one address, and a node at a new address takes itself for a copy and drops the keys.

## Fix
Each endpoint counts by itself, and only a node with none of the earlier ones drops the keys.

## Test
`a_copy_signs_with_a_key_of_its_own_and_keeps_the_originals_only_at_its_address` in `crates/server/src/tickets/register.rs`, which was not run against the old code.
