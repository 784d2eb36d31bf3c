# N7, U62: leaves with long values were left to the applier

## How it showed

A `DELETE` of 125,000 rows of 2.9 kB grew the writer by 1,135 MB on budgets of 16 and 64 MB, and other commits waited 7 s.
Two large commits on one table did the same. A `CREATE TABLE AS` of two values of 192 MB stopped other commits for seconds.

## Cause

A large transaction merges its own leaves before it is ordered. It left out each leaf that gained or lost a value of over
2,700 bytes, because only the applier managed the pages of those. The applier pins all the leaves of a round, and logs all of
its values, while every later commit waits. It also got each leaf that another large commit had changed or replaced. None of
that was charged to anyone.

## Fix

A commit that is staged first has extents reserved for its long values, and logs them in small steps between other commits. So
does a spill with 2 MB of such values. A staged leaf refers to those extents, and lists the ones that it drops, which are freed
only if that leaf is used. If the leaf is spoiled, the applier still refers to the logged values. A value that a later commit of
the same round replaces is freed at once. As with staged leaves, a crash or a rollback leaves the reserved pages free.

Commits of 1,024 leaves or more (or a quarter of the cache) take turns between their last look at what they staged and their
place in the order. One that finds a quarter of its leaves spoiled or replaced stages again within its turn.

What small commits have spoiled even then is still the applier's to merge, and later commits wait for that. Those leaves are
charged before the commit is ordered, as far as they exceed a quarter of the cache, and the commit fails with 53200 if the budget
lacks the room. [W162](W162-spoiled-leaves-held-up-later-commits.md) has since shortened that wait, and
[W163](W163-leaves-of-a-spill-outgrew-the-cache.md) has bounded the leaves of a spill.

## Cost

Long values are logged at the pace of a load's leaves, which is slower for their own commit. A large commit may stage twice, and
others of its size then wait for it, holding their locks.

## Test

In `crates/engine/tests/engine/large.rs`: `long_values_come_and_go_without_the_applier_reading_their_leaves_and_leak_no_page`, which
bounds both the cache and what is left to do after the commit is ordered;
`a_long_value_that_spills_is_logged_in_steps_before_the_spill_is_ordered`;
`a_logged_value_that_is_replaced_in_its_own_round_gives_its_pages_back`;
`leaves_that_another_large_commit_has_changed_are_staged_again`; and
`leaves_that_small_commits_keep_spoiling_are_charged_to_the_large_one`.
