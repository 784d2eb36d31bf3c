# W103: a sequence skipped values after an orderly stop

## How it showed
A sequence with `MAXVALUE 30` that had given one value was exhausted after `down` and `up`.

## Cause
The writer logs a position some steps ahead, and the next writer starts from there. Nothing logged the exact position, and `down` stopped
storage together with the writer.

## Fix
The writer logs its counters' exact positions as it drains for a hand-over, and when it is told to stop (`return_unused_steps`). It gives up
the steps that it had logged ahead under the same lock, so a later step logs ahead again, in a later commit, and no value is given twice.
`down` stops the database nodes first.

## Cost
A hand-over waits for one more commit. A writer that has used a sequence takes up to a second longer to stop if storage does not answer,
and then leaves a gap as before. So does a sequence that is drawn from at that very moment, or whose `ALTER` or `DROP` was rolled back.

## Test
`a_counter_skips_nothing_after_an_orderly_end_of_the_term` and `a_step_that_follows_the_return_of_unused_ones_is_not_given_again` in
`crates/engine/tests/engine/durability.rs`, and `a_sequence_goes_on_from_where_it_was_after_down_and_up` in
`crates/ledgerline/tests/cluster/commands.rs`.
