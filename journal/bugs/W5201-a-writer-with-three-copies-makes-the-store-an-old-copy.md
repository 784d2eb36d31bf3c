# W5201: a writer with three copies makes the store an old copy

Found by a model testing the mends of emptied stores, growth and SQL.

## How it showed
The network split three to three, the replica claimed the next epoch, and the store was emptied. The old writer put its own epoch back.
Once the network was mended, both nodes refused the store as an old copy, and there was no writer. Before the fix of W3801 the store stayed empty, with no writer either.

## Cause
`handle_emptied_store` in `volume/src/leading/stewardship.rs` raises no number, and a claimant never puts a store back.

## Fix
In part. A claimant that hears three copies of every group now puts the store back too, with the state that it last recorded. It does so after two seconds, and so before the writer whose epoch it has ended.
The store held that very value, so the result is at worst an old copy. A cut that it has only proposed is left out, since that may have lost to a rival's.
This also ends the wait when the store is emptied between a successor's claim and its cut. A claimant gives up after about four seconds without the store. It then keeps its state
until it sees the store again, and puts it back if that is empty, three copies of every group answer, and none of them has seen anything later.

**Still open:** the claimant has died, or reaches the store later than the old writer does. The runbook's rebuild is then needed, and nothing is lost.
Having the old writer raise its epoch would end that, and was rejected: the epoch is one of the signs by which a store from before a successor that did commit is refused (R13).

## Cost
None.

## Test
In `crates/sim/tests/scenarios/stewardship.rs`: `a_claimant_puts_an_emptied_store_back_before_the_writer_whose_epoch_it_has_ended` and `a_successor_puts_back_a_store_that_is_emptied_between_its_claim_and_its_cut`.
`a_writer_with_three_copies_makes_no_old_copy_of_a_store_whose_claimant_has_died` is expected to fail.
