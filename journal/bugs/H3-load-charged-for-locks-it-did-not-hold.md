# H3: a large load was charged for locks that it did not hold

## How it showed

A `COPY` of rising keys failed with 53200 after some millions of rows, though nearly all of them had spilled. Shortly
before, other sessions failed with 53200 too.

## Cause

Once a transaction had a run of row locks, it was charged a run's entry for every write that it had ever made, in any
tree.

## Fix

Each run counts the bytes that it holds, as it grows and is truncated, and the transaction is charged their sum. The
runs on a table's old trees stay held and charged after a move, which the move's threshold bounds.

A transaction still makes at most 2³² writes, and the documents now say so.

## Test

`a_run_of_locks_is_not_charged_for_the_rows_that_spill_after_it`, in `crates/engine/tests/engine/spills.rs`. It also
checks that a run's own keys are charged.
