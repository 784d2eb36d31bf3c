# W11302: a read-only restore that was run again served a dropped snapshot

Found in 0.3.0 by a model that tested clones and backups.

## How it showed
`nightly` was opened, closed, dropped and made anew. The same `restore --read-only --snapshot nightly` on the same directory gave the earlier night's rows.

## Cause
A rerun goes on to the LSN that its first run chose, and never looked at the name again.

## Fix
Any rerun is refused if the name now means another batch, and a read-only one also if it means none. The message gives the `--to-lsn` with which an interrupted restore or clone can still be finished.

## Test
`a_snapshots_name_means_the_named_clusters_and_todays` in `crates/ledgerline/tests/cluster/clones.rs`. It was not run on the old code.
