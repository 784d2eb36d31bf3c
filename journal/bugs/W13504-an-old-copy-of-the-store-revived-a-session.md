# W13504: an old copy of the store revived a terminated session

Found by a model that tested [the new way of moving sessions](../moving-a-session.md), before its release.

## How it showed
A session was terminated, and its notice lost. The store was restored from before that, and the session went on.

## Cause
Nodes believed whatever register they read.

## Fix
A node that finds less than it knew takes no ticket until it has dropped all the store's keys. If every node restarts together with the restore, none can know, and such a ticket is good until its key lapses.

## Test
`a_node_can_tell_an_old_copy_from_a_later_value` in `crates/server/src/tickets/register.rs`, which was not run against the old code.
