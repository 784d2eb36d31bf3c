# W571: a claim took its watch from the writer, and its map from before

## How it showed
In the script of [W570](W570-a-watch-without-the-writers-map.md), with the map delivered. The replica first heard the writer just after it had begun to claim, while it was reading a slow store.
It claimed on the old copy without doubt, and opened the volume on the three replaced nodes, without acknowledged commits.

## Cause
A claim noted what the node knew of the metadata, read two things from the store, and only then asked whether the node had a watch. A writer that was heard in between gave it the watch,
but the store was still held against the earlier map, which had come from the old copy itself.

## Fix
The claim looks at the node's map again after it has judged the store, and before it reads the volume's value. That can only refuse more. It raises no false alarm, since a map that is known before a read was recorded before it.

## Cost
None.

## Test
`old_metadata_is_refused_by_a_claimant_that_gets_the_writers_map_meanwhile`, in `crates/sim/tests/scenarios/rollback.rs`.
The later fix of [W572](W572-W573-a-watch-spoke-for-an-older-layout.md) refuses this case too, so the test now fails only if both fixes are removed.
