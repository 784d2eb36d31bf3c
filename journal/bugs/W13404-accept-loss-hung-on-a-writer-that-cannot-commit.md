# `--accept-loss` hung if Ledgerline took logins but could not commit

Found by a model that tried to break the fixes of `import`, before their release.

## How it showed
The source stayed closed, where 0.3.0 had opened it.

## Cause
The fix of K208 closes Ledgerline first, which is a commit, and waited for that without a limit.

## Fix
After 10 s the command goes on, and says that Ledgerline was not closed.

## Test
`a_return_with_loss_opens_the_source_though_ledgerline_cannot_be_closed` in `crates/ledgerline/tests/cluster/replication/import_return.rs`.
