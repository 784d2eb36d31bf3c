# W2508: `restore` says to start afresh on a cluster with commits

Found by a model testing backups and upgrades.

## How it showed
The cluster was healthy and took commits. A restore to another moment said "run that again, or start afresh". One to the same moment reported success, though the later commit was still there.

## Cause
Only the command removes its plan. While that is there, `origin::begin` (`volume/src/origin.rs`) skips W1600's check, and `choose` (`commands/backup/restore.rs`) speaks first.

## Fix
If the store has both a plan and a volume, every refusal begins with "this cluster already has a volume". No message says to start afresh.
The same restore still succeeds, as the guide promises and as the superuser's password needs, but it warns that later commits are not undone.

## Test
`a_plan_that_a_killed_command_left_does_not_hide_the_volume` in `crates/ledgerline/tests/cluster/restored.rs`.
