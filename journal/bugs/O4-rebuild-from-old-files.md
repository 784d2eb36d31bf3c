# O4: a rebuild from old `inspect --json` files opened an empty database

## How it showed
`rebuild-metadata` was given files from before some segments had moved. The cluster started, called itself healthy, and
had no tables. The nodes had deleted their real segments, so a second rebuild came too late.

## Cause
A rebuild adds 10,000 to the epoch and the layout's version, so R13 could not see that its sources were old. The nodes
obeyed the old layout, and reported nothing for segments that they no longer had, which recovery took for empty groups.

## Fix
Until its first cut is recorded, the rebuilt state keeps each witness's assignment and journal position.

- A disk that differs from its account does not start, and changes nothing. Boots from before the rebuild are outdated,
  so a node that was left running does not count either.
- Recovery makes no cut until every witness has reported, or the silent ones and the lost together could have two seats of a
  group at most. So one old file among new ones cannot hide the only current disk. Three seats were allowed at first, but a
  former voter could then give the fourth reply that R9 wants, and one old disk among the rest lost a commit.
- No node is sent an assignment before there is a cut, so a rebuild that fails deletes nothing and can be done again.

We considered counting no report that lacks the group's segment. But a voter that was away when its group was made lacks
it rightly, and its vote is needed when a zone and a node are lost. It would also gain the segment, empty, with its next
assignment. With the accounts checked, a report lacks a segment only if the rebuild knew that it would.

## Cost
The volume's value has a new field, `rebuilt_from`, between a rebuild and its first cut. Older builds cannot read it in
that time. Recovery waits for nearly every node that is left, and not just
for three copies of each group; `status` names them.

## Test
`a_rebuild_from_old_accounts_opens_nothing_and_harms_no_disk`, in `crates/sim/tests/scenarios/rebuilding.rs`, and
`an_old_disk_and_a_former_voter_do_not_outvote_a_late_witness_after_a_rebuild` beside it.
