# W2500: an upgraded cluster archives into a bare mount point

Found by a model testing backups and upgrades.

## How it showed
Every node ran this release. Rounds went to the bare mount point, `status` was healthy afterwards, and those commits could not be restored, as in B4.

## Cause
A leader that resumed through a node of 0.2.0 has no term, so `check_term` checks nothing. `Archiving::poll` (`protocol/src/archiving/mod.rs`) asks again only every 60 s, and not when a node restarts.

## Fix
A leader without a term also asks for one whenever a storage node has restarted. So it has one in the first round after it learns of the upgrade's last restart.

## Test
`a_leader_without_a_term_asks_again_once_for_each_restart_of_a_node` in `crates/protocol/tests/rules/archiving.rs`.
