# W491: `status` said that a wait for `vouch` would end by itself

## How it showed
In the case of [V6](V6-operator-needed-after-a-restart-on-three-copies.md), the three lost nodes were started on empty folders, and recovery waited. `status` named them
as the nodes that would help, offered `vouch` in case they could not return, and went on: "It resumes by itself once they have enough copies." They were up, and
were said to be under repair, so there seemed to be nothing to do. The wait never ends.

## Cause
These waits shared their advice with those that repair does end.

## Fix
Where recovery asks for an operator's word, `status` now says that the nodes must return with their disks, and that it needs an operator otherwise (`ledgerline/src/status/diagnose.rs`).

## Cost
None.

## Test
`commits_lost_to_a_restore_are_kept_and_reported_by_the_zone_that_returns_with_them`, in `crates/ledgerline/tests/cluster/rollback.rs`, checks the advice.
