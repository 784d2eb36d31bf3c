# W8451: `init-archive` initializes another cluster

Found by a model [trying the archive's identity](../testing/empty-directories-and-archive-identity.md).

## How it showed
A running cluster was given a directory that held only another cluster's backups. `init-archive` succeeded, and `status` went on asking for it.

## Cause
So that it needs no running node, the command gave an identity to every cluster that had backups in the directory. That was also a word for clusters that the operator had not named.

## Fix
If the metadata store answers, only its cluster is initialized, and a directory without that cluster's backups is refused. While the store is stopped the command still covers all of them, and prints each.

## Test
`init_archive_refuses_a_directory_that_holds_only_another_clusters_backups` in `crates/ledgerline/tests/cluster/empty_directories.rs`.
