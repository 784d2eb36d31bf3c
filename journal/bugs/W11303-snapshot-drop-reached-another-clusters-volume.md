# W11303: `snapshot drop` for one cluster dropped another's snapshot

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
Staging was cloned from production, and archived to the same URL. `snapshot drop year-end --dir STAGING` dropped production's.

## Cause
`--dir` and `--config` gave only the URL and the key. The command then took whichever volume had the name.

## Fix
`create` and `drop` ask the named cluster for its id, and touch only its timelines. If it does not answer, they need `--volume` unless the URL has a single volume. `create` had the same fault while a new cluster had yet to archive anything.
A clone's snapshot can still be dropped through any cluster at the URL, since it lies in the parent's volume under a name of its own.

## Test
`a_snapshots_name_means_the_named_clusters_and_todays` in `crates/ledgerline/tests/cluster/clones.rs`. It was not run on the old code.
