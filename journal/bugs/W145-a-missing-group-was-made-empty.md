# W145: `--disks-suffice` made a group empty if all its disks were missing

## How it showed
Of eighteen nodes, the six of one group were declared lost. `rebuild-metadata --disks-suffice` succeeded, and gave that group six empty
segments on other nodes. With one or two of its disks it would have refused, as the runbook says.

## Cause
On an operator's word, any group that no disk had heard of was taken for a new one.

## Fix
That is believed only of a later stripe in which no disk has any slice, since a stripe is recorded well before its first page. Any other
such group has fewer than three disks, and the rebuild refuses. A rebuild that rests on the operator's word now ends by saying what it risks.

A false word does not open half of a batch. If some disk was told that the batch is durable, recovery waits (R17), and otherwise the cut
falls before it.

## Cost
None is known.

## Test
`no_operators_word_empties_a_group_whose_disks_are_all_missing` and `a_false_word_that_the_disks_suffice_opens_no_half_of_a_batch`, in
`crates/sim/tests/scenarios/rebuilding.rs`; `an_operators_word_rebuilds_the_metadata_only_from_three_disks_of_each_group` in the cluster suite's `health.rs`.
