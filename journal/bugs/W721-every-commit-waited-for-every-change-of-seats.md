# W721: every commit waited for every change of seats

## How it showed
By script, in a review of [the wait for V2](V2-old-metadata-opens-the-volume.md#the-ten-seconds). A replica was dead, and two groups lost three voters each, six seconds apart.
A commit to a third group, which had all six copies, waited 16.5 s. Before that wait was built it went through. A commit to the first of the two waited 18.8 s.
In a long repair of many such groups, nothing would have been acknowledged until ten seconds after the last had its fourth copy.

## Cause
The holder released its withheld batches only when no change of seats was waited for at all, and each new change began ten more seconds.

## Fix
A batch waits only for changes in the groups that it writes to, and only for those that were recorded before it had its four copies. Batches are still released in order.
That is safe because every other batch is on four of the voters that the old copy of the metadata names, so any three of them show it.

## Test
`the_repair_of_other_groups_holds_no_commit_up` and `a_commit_does_not_wait_for_later_changes_of_seats`, in `crates/sim/tests/scenarios/new_seats.rs`, failed before.
