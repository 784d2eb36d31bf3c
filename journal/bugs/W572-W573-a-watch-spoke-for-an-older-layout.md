# W572 and W573: a watch spoke for a value older than the one that it rested on

## How they showed
By script, in a review of [W570](W570-a-watch-without-the-writers-map.md) and [W571](W571-a-claim-held-against-an-earlier-map.md). In each, three nodes were replaced, the store was put back to before that,
and the volume went on from the three replaced nodes, without acknowledged commits.

- **W572.** A replica had the writer's map, but not its last commits. A new node claimed on the old copy, rightly in doubt, and enrolled disks until the layout's version had passed the true one. Then it died, and the replica claimed without doubt.
- **W573.** A replica or a deposed writer had been cut off with the three nodes, and its watch had lapsed. It found the true store confirmed, and the store was put back before it read the volume's value again.

## Cause
A node with a watch needs only three replies, because it holds the store against its map (R13). In W572 the old copy no longer looked older than that map, and had even taken its place.
In W573 the confirmation renewed the watch, but the node kept nothing of the value that was confirmed, and its map was as old as the copy.

## Fix
The watch remembers the latest number of cuts and settled layout that the node has learnt of, from the writer, the store or its own epoch. A claim on a value below that is in doubt, and needs four replies or an operator's word.
A holder's watch is no longer renewed by a store that names another claim. Both changes only add doubt.

## Cost
None unless the store has gone back. No format changes.

## Test
The three tests of `crates/sim/tests/scenarios/watches.rs` fail without the fix.
Since a look at an old copy ends the watch ([W578](W578-a-watch-forgets-what-storage-has-seen.md)), the first of them fails only if that fix is removed too.
`old_metadata_is_refused_by_a_replica_that_was_paused_while_its_layout_was_counted_up` makes no such look, and fails without this fix alone.
