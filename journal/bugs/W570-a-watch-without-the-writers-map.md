# W570: a replica that had heard the writer, but not its map, trusted old metadata

## How it showed
By script, while a fix for [W506](W506-a-claim-in-doubt-discards-a-watch.md) was weighed. Three nodes were replaced, and the store was put back to before that, under a writer that went on.
A new replica got the writer's answers to its probes, but its map and its log were lost on the way. Then the writer and five of its copies were lost, and the replaced nodes returned.
The replica opened the volume on those three, without acknowledged commits.

## Cause
Hearing a writer begins a watch, and a node with a watch needs only three replies (R13). That is sound because the node holds the store against the writer's map. But the map
is a message of its own, and nothing showed that it had come. One connection keeps the two in order, so a real network would have to drop the map from a full queue. The protocols are meant to survive any loss.

## Fix
The answer to a probe names the version of the writer's map, and begins or renews a watch only if the replica's map has reached that. This only takes watches away, so it excuses nothing.

## Cost
`Notice::Fresh` has a new field, of some 25 bytes. Older builds skip it, and their answers count as they did, so the wire version stays.
A replica whose map was lost begins its watch a probe later.

## Test
`old_metadata_is_refused_by_a_replica_that_has_heard_the_writer_but_not_its_map`, in `crates/sim/tests/scenarios/rollback.rs`.
The later fix of [W572](W572-W573-a-watch-spoke-for-an-older-layout.md) refuses this case too, so the test now fails only if both fixes are removed.
