# W14202: slots survive an overrule on disks from before the upgrade

## How it showed
A model testing the fixes of regions restored a site's disks from before its upgrade, started the new release on them, and ran `overrule-archive`. The command said that the slots were lost. They were not, so a consumer kept a row that the table lacked.

## Cause
The cut records that it has undone commits only from wire version 13 on ([N106](N106-slots-survive-a-site-that-is-put-back.md)). The restored metadata has the older version, and the leader asks once, as its term begins.

## Fix
The cut now always has the mark, and the command refuses while a node of 0.3.0 answers. Asking again for the wire version would not have helped: only a writer records it, and this volume has none yet.
The command could have recorded it, but 0.3.0 does not refuse a volume for that record alone, so an interrupted command would have left a trap.

The cost is that a site which is half upgraded must finish first. A node of 0.3.0 that was down meanwhile cannot read the volume's record until it is upgraded, and neither can one whose own `overrule-archive` was used beside a new leader.

## Test
`a_cut_says_that_it_has_undone_commits_even_on_metadata_from_before_the_upgrade`, in `crates/sim/tests/scenarios/archive_veto.rs`. The command's refusal has no test. The scenario was not run on the old code, but the finder's script fails there, and passes now.
