# V7, N3, N5, K1: `rebuild-metadata` refused fleets that had every commit

## How it showed
The rebuild refused, with no way on, if a zone had been away while the volume gained groups (V7) or while a node was replaced
(N3), if a replaced node still had its folder (N5), or if a copy was being made in the zone that was lost (K1).

## Cause
It tried to find the membership that had been lost, and wanted all disks to agree on it. A disk that had missed a change
counted as a dispute, and a lost newcomer as a fourth lost voter.

## Fix
The disks cannot know the last membership, since a seat can change hands without any of them hearing of it. So the rebuild
no longer looks for it. What matters is that recovery hears a copy of every commit.

A commit was on four voters of the last layout. A voter that holds anything has an assignment with its segment, and each later
layout names it. So the candidates for a group's seats are the nodes in the newest assignment that has the group, and older
accounts are of disks that are behind. In each zone the two fullest are seated, voters or newcomers, and then lost disks, and
then disks that never heard of their segment. A segment whose end is annulled counts as full up to the cut that annulled it.
Lost nodes count as at most two in a zone. A group of which no witness has heard has had no commit, and is made anew.

Three of the voters so chosen may all lack a commit, where one holds a seat that it had really lost. The first recovery therefore
[waits for the witnesses](O4-rebuild-from-old-files.md), and not only for three replies.

The folder of a node that is declared lost is skipped if it cannot be read, or has no assignment.

One doubt remains. If all that is left of a group names a disk that was emptied earlier, nothing shows whether that disk had been
replaced. Its node must be declared lost, and with a zone and another node that takes `--stopped-together`.

That still left fleets which had every commit, and which no option would open: a zone and a node lost just after two emptied disks of
another zone had been refilled, or just after three nodes had joined. The disks cannot settle either. In the first, they read the same
if the new disk that is left was still copying, and the last commit was on the two emptied disks and the lost zone. In the second, they read
the same if the three nodes have been running for long, hold a stripe of their own, and were inspected with their disks not mounted.
So the refusal stays, and `--disks-suffice` overrides it on the operator's word. Lost nodes are then not counted, and a disk that
holds a segment may be seated even if the newest assignment no longer names it. Each group must still have three disks (P5).

Three ways to spare the first fleet that word were worked through, and none was built.

- *Take a newcomer for its predecessor if it is as full as the fullest voter, and has the durable point that it was told.* A recovery tells nobody
  its cut. So the one voter that is left may lack the last commit, the newcomers may have copied from it, and all three agree.
- *Put the point that a newcomer must reach in its assignment.* A disk that has been superseded may be put back, and then votes again without
  the newcomer's knowing. A node that is inspected on the wrong one of its two folders would pass, and later commits be lost with no warning.
- *Tell the newcomer before its seat is recorded.* A successor that reads the store could still count the old voter. If a write to the store forbids that
  first, then that write is the one of which the disks have not heard.

Whatever ends a repair, the disks learn of it a message later, and a stop of everything can fall in between.

## Cost
Those fleets need an operator, who can lose commits by being wrong.

## Test
`the_metadata_is_rebuilt_at_the_end_of_a_seed_from_any_disks_that_are_promised_to_suffice`, in `crates/sim/tests/scenarios/seeds.rs`,
stops random seeds after their faults, and rebuilds without each zone and node in turn. Each result must seat every commit, and
the cluster is started on one. `a_newcomer_that_was_seated_unheard_is_not_outvoted_after_a_rebuild` is in `rebuilding.rs` beside
it. `crates/protocol/tests/rules/rebuilding.rs` has a short test for each of the fleets above, the two that need
`--disks-suffice` included.

Seeds 8900158, 8900927 and 8901160 of the faults' first edition ended in that refusal. Whether they still do depends on timing in the code, so
`the_seeds_that_found_a_needless_refusal_to_rebuild_fail_in_no_other_way`, in `seeds.rs`, allows it and no other failure. The test that is expected to fail is
`a_zone_and_a_node_that_are_lost_just_after_a_repair_need_no_operators_word`, in the protocol's rules, which has no timing.
