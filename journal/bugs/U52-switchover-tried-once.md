# U52: `switchover` tried each step once

## How it showed
The command said that there was no writer if the writer took 0.8 s to report, and was refused if the replica was away
for 2.5 s. It waited in vain if the successor stalled or could not claim, so that the old writer took the role back. On
a very busy machine this made `a_replica_that_cannot_reach_storage_sends_clients_to_the_next_host` fail now and then.

## Cause
Any step can fail for a passing reason, and the command took each such failure as final.

## Fix
The command looks again after each step, until the role is where it was asked to be. It gives up after 15 s or three
handovers, and pauses commits again only for a replica that looks well. If the writer does not answer at first, the
metadata store names it, so that a failover in that moment is not undone.

At first the store was asked only after the command had waited for the silent writer. By then it could name the
successor, and the role was moved a second time. So the store is now asked before anything else. If neither it nor the
writer answers at first, the old writer is one of the database nodes that were silent. So if a node that answered as
a replica is later seen as the writer, the role has moved. That case used to move it twice as well.

## Cost
A refusal by the writer is reported after 15 s, and not at once. A wrong name, or a cluster with no replica, is still
refused at once.

## Test
`a_switchover_outlasts_a_pause_of_either_node`, `a_switchover_outlasts_a_successor_that_cannot_claim_for_a_while` and
`a_failover_during_the_first_look_counts_as_the_switchover`, in
`crates/ledgerline/tests/cluster/switchover.rs`; and `a_writer_that_answered_as_a_replica_at_first_is_not_taken_for_the_old_one`,
in `crates/ledgerline/src/switchover.rs`.
