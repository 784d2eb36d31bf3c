# Recovery and membership: what the papers leave open

**Decision.** A compare-and-swap store outside the storage fleet orders epochs, cuts and membership, and only the
node that holds the epoch changes them. The design's rules close each of the traps listed below.

**Problem.** Aurora's papers give the quorums and the idea of a cut. They do not say how to tell an
idle group from a lost slice, how rival recoverers are ordered, or what a wiped disk may say. Their
membership change needs four of the old six, which a zone plus a node does not leave. Their 3-of-4
fallback would break promise P2.

**Choice.** An outside compare-and-swap store orders epochs, cuts and membership; only the epoch's
leader changes them. Electing through the storage nodes was rejected on paper: two sets of three
need not meet, and a set of four is not there after a zone plus a node.

**Check** (2027-01-01). The first draft of docs/design.md was attacked by hand and in a throwaway model
with real quorums, 2–3 groups and up to 7 epochs (`spikes/protocol-model` in commit `a3a9ae06`). The draft was wrong or unclear in these ways, all
now mended there. Each has a script in `crates/sim/tests/scenarios`, on the shipped code.

| Trap | Failing runs | Test |
|---|---|---|
| A node fenced before the cut exists sees no newer epoch, keeps an annulled slice, and folds it | 458 of 50,000 | `a_node_fenced_before_the_cut_exists_does_not_fold_what_the_cut_annuls` |
| A fenced node's acknowledgment reaches the old writer through a relay | 7,304 of 50,000 | `a_fenced_node_does_not_acknowledge_to_the_old_writer_through_a_relay` |
| A batch is wholly lost, and the one after it is taken as "next" | 263 of 50,000 | `the_batch_after_a_wholly_lost_one_is_not_taken_for_the_next` |
| The cut is announced as durable while copying, and a later recovery trusts it | 641 of 50,000 | `a_cut_that_was_never_recorded_is_not_trusted_by_the_next_recovery` |
| An empty learner votes during recovery | 341 of 50,000 | `an_empty_learner_has_no_vote_in_recovery` |
| The only copy of a kept batch dies during copying, and recovery waits for ever | 33 of 50,000 | `recovery_starts_over_when_the_only_copy_of_a_kept_batch_dies` |
| A claimant dies before fencing; the old writer lives on but can record nothing | 147 of 50,000 | `a_writer_steps_down_for_a_claimant_that_died_before_fencing_it` |
| A hole lies below what every peer has folded, and is never filled | 14,632 of 50,000 | `a_hole_below_what_every_peer_has_folded_is_filled_by_a_copy` |
| An unrecorded learner helps confirm a deposed writer's epoch to a replica | 3 of 50,000 | `an_unrecorded_learner_does_not_help_confirm_a_deposed_writer` |
| A timed-out metadata write lands after a later one, and recovery fences the wrong set | 81 a million | `a_metadata_write_that_arrives_after_later_ones_does_not_bring_back_its_voters` |
| A disk rolled back by less than its mark's age is among the first three to reply | 94 a million | `recovery_that_reaches_only_a_bad_disk_and_two_copies_that_missed_commits_waits` |
| Rebuilding a lost zone as 3+3 lets a zone plus a node hold all four copies | by hand | `a_lost_zone_is_not_rebuilt_in_the_other_two` |
| A promoted replica keeps a cache that is behind the cut, and overwrites commits | by hand | `a_promoted_replica_does_not_keep_a_cache_that_is_behind_the_cut` |
| A rolled-back node fills holes, grows past its mark, and passes the check | by hand | `a_rolled_back_node_cannot_grow_past_its_mark_before_it_is_checked` |
| Torn tails count as damage, so a fleet-wide power cut leaves no voters | by hand | `power_lost_everywhere_under_load_costs_no_commit_and_no_vote` |
| A commit is refused after others have read it; a rollback answers before what it saw is durable | by hand | `an_ordered_commit_is_never_refused_and_its_readers_rollback_waits_for_it` |
| A successor serves reads while the old writer's lease still runs | by hand | `a_successor_waits_out_the_lease_of_a_writer_that_it_took_for_dead` |

With the mends, 3,000,000 random runs (7.7 million recoveries, 7.3 million replacements) broke no
rule and always made progress after healing. Rollbacks inside the mark's age were run apart: none
failed in a million with the fourth reply of R9. Ten planted bugs were all caught, three of them
fewer than ten times in 50,000, so rarer bugs may remain. The search was random, not exhaustive. It
left out the engine, leases, page reads, floors, zones and journals shared by many segments.

**Cost.** After a zone, a node, the writer *and* a restart of a survivor, recovery waits for an
operator. We chose that over a small chance of cutting an acknowledged commit.
