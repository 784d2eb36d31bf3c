# The fixes of clones, snapshots and backups

A model that had not written the code tried dde5f1f2 on real processes, with four cores of a busy machine. It found [W13802](../bugs/W13802-a-ruined-clone-hung-after-a-rolling-upgrade.md), [W13800](../bugs/W13800-a-snapshots-name-was-given-twice.md).

## What held
- The bugs' own scripts, once each: W11300 to W11305, W11306 (replacement), W11307, W11600, W11601, K204, K205, W11609, W13203, W13204: 15 of 15. W11305 ran in its short form only.
- A clone that 0.3.0 ruined, with 1,500 more commits, a snapshot of 0.3.0's and a restart: the new build cloned that snapshot, restored it (also read-only), repaired the clone under six bulk loads,
  and restored its present. All digests matched, and `verify` passed, also after a restart. In W13802's state `verify` reported the map.
- 457 random statements (loads, long values, DDL, drops, rollbacks) on two new clones: the new check never stopped the writer; `verify`, restart and restore agreed.
- W13204 with the replica's signal 0 to 350 ms after the claim: 14 of 14 stops had every commit.
- Storage stopped or killed before the writer, by `down` and by SIGTERM: 8 of 8 stops warned of the missing commits.

## Leads (read, not shown)
- `kept_batches` counts lapsed holds too. One that the collector cannot delete ("another user's… does no harm") now keeps its layers for ever.
- A read-only restore of a clone now holds its ancestors' batches. If such a batch is in a window, that parent expires nothing while the node runs. I saw no mention in the manual.
- K205's fix covers `statx`, but `ENOENT` from opening a folder (`holds/`, `holds/NAME/`) is still an empty listing, which the collector trusts.
- `snapshot drop --config` of a stopped cluster that has archived nothing takes the URL's only volume, which is another's (W11303).
- A rerun of an interrupted `clone` or `restore` keeps the old moment, and does not repeat the warning (167 says "before the call").
- Not tried: the limit of 2,400 rounds, an archive of 0.3.0 with over 3,600 manifests, a standby of a ruined clone.
