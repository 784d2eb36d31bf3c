# W9273: `promote` waits 15 s for a leader that hangs

## How it showed
Both regions' leaders were paused during `promote --planned`. Each was replaced at once and nothing was lost, but the command took 16 s in four moves of four.

## Cause
One call may last 15 s, since a standby catches up within it. The command looked for the leader again only when that call had ended.

## Fix
It looks each second while a call is open, and leaves a node that has been replaced. `rejoin` does the same.

## Test
`promote_leaves_a_leader_that_hangs_for_its_successor`, in `crates/ledgerline/tests/cluster/regions.rs`.
