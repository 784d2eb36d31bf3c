# W13802: a ruined clone took no commit after a rolling upgrade

Found by a model that tested the fix for [W11300](W11300-a-clones-map-of-free-pages-lacked-its-image.md), before its release.

## How it showed
A clone that 0.3.0 had ruined was upgraded a node at a time while one client inserted. With every node new, commits still waited. Our own trial had stopped the cluster, and let no client in at once.

## Cause
A cycle. The map was read from the parent's page only after storage's new refusal, which needs wire version 13. A writer records that only while it takes writes, and this one was stalled on the map. The finder first blamed the catalog's migration, and then corrected that.

## Fix
Before wire 13, a clone whose read has failed for no stated reason tries it from the parent's page. The answer is right for any page, and a storage node of 0.3.0 drops the request. So the first commit waits for one read to time out, and the rest follows.

## Test
Only the finder's script, which needs release 0.3.0's program. The Rust suites have no test of this.
