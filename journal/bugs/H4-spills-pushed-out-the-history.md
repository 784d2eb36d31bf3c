# H4: a SERIALIZABLE transaction that loaded 128 MB could never commit

## How it showed

`CREATE TABLE AS` of two million rows failed with 40001 at its commit every time, alone on the node. Other open
SERIALIZABLE transactions failed too.

## Cause

The writer keeps the last 128 MB of commits to check open transactions against. Each spill is a commit, so a load's own
rows pushed out the commits since its snapshot.

## Fix

Nobody else can have read a spill's rows. The history now keeps a small stand-in in its place, which counts as a write
to every key of that one tree. So an older snapshot that is led to the new tree still gets 40001.

The history's own structures still take some kilobytes for each spill of 192 kB. By arithmetic, a SERIALIZABLE load now
meets the bound at several gigabytes.

## Test

`spills_do_not_push_out_the_commits_that_serializable_transactions_are_checked_against`, in
`crates/engine/tests/engine/spills.rs`. It also checks that a real conflict among the spills is found.
