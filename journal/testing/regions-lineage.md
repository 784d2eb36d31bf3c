# A region's lineage, and six admitted bugs

A model that had not written the code tried 1efba41e on real processes. It found [W14200](../bugs/W14200-the-upgrade-stops-a-region-whose-forced-source-is-long-shut-down.md), [W14201](../bugs/W14201-an-idle-old-region-with-many-sequences-cannot-rejoin.md), [W14202](../bugs/W14202-slots-survive-an-overrule-on-disks-from-before-the-upgrade.md), [W14203](../bugs/W14203-a-standby-from-before-the-upgrade-never-learns-its-lineage.md), [W14204](../bugs/W14204-after-a-move-back-a-forced-region-repeats-its-rivals-ids.md).
Each showed in both of two runs, and each control passed. Its verdicts on changed tests are in [the reviews](../reviewed-tests.md).

## What held
- **The fixed bugs' scripts,** once each: W11100, W11200, W11202, W11204 to W11206, W13702, W13704, K201, K206, K224 and N103. K284's still fails, as its entry says.
- **Seven walks over two or three regions,** with some 60 moves, rejoins, restarts, upgrades and forces. Only the intended region wrote afterwards, except in W14203. One walk had a move that 0.3.0 called off, and one lost the first region with its archive.
- **A rejoin that rewinds three sequences,** followed by a move back, `verify` and `backups --verify`.
- **K224:** while a key is revoked, an emptied storage node rejoins, and `rebuild-metadata` works on a store that nodes have already reached.
- **O1,** with only `/etc/machine-id`: a node starts after a reboot, or at a new address. After both it stops, until `origin` is removed.
- **K206:** a killed node can still be declared lost. **N106:** on this release's disks the slot is lost, on the replica too.

## Leads
- `rejoin` undid an acknowledged `setval` in the old region without a word, since that changes only counters (seen once).
- A region whose predecessor's archive is gone skipped 33 million values when it only called off a move (seen once). It counts three margins, and the time since that disaster. An `int` would lose a tenth for each margin.
- N106, by reading: only the last 1,000 cuts are kept, so a lost slot that nothing rewrites would revive after that many.
- K206, by reading: a dead node cannot be declared lost if a firewall drops its ports and its machine refuses port 0.
- K284, by reading: a disabled or stale mount unit would refuse a sound directory. Not tried.
