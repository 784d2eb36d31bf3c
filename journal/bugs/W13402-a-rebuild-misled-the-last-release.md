# W13402: a rebuild during the upgrade misled the nodes of 0.3.0

Found by a model that tried to break the fix of W11602, which caused it.

## How it showed
All machines had the same old rules, so 0.3.0 was consistent. A failover made the one upgraded node the writer, and it rebuilt an index under the built-in rules.
The old node then missed a row, and after a failback stored that row again.

## Cause
I had guarded new nodes against the old release's entries, and not old nodes against the new one's.

## Fix
An index that differs is left as it is until every node is upgraded, and a new writer's writes to its table wait until then. Writes to any outdated index, unique or not, wait for its check.
In the documented order that is the few seconds in which the old writer restarts. [The options](../checking-indexes-during-a-rolling-upgrade.md).

One case remains. An index may be sound when it is checked, or be built by the new writer, and then get a row on which the two sets of rules differ, while an old node still serves.
That node can miss the row, and as the writer admit its duplicate. The check at the end of the upgrade then finds it.

## Test
`an_index_on_a_zones_rules_is_checked_by_each_writer_of_a_rolling_upgrade`.
The new test was not run on the code before the fix. The finder's script failed there.
That script demands that the new writer takes a write which now waits. Its replacement accepts the wait, and demands that the old node finds the row if the write is taken.
