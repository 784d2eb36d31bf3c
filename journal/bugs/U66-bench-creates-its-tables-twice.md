# U66: `bench` failed if a failover came while it created its tables

## How it showed
On a very busy machine, `a_writer_and_a_replica_that_are_cut_off_together_refuse_and_later_rejoin` failed as its load
began, with `42P07`, relation "accounts" already exists. The logs show a failover in that second. Any test that starts
a load could fail in the same way.

## Cause
`bench` repeats a statement whose reply is lost, or during which the writer changes. Its inserts allow for an earlier
attempt having committed, but the creation of its tables did not.

## Fix
If the tables turn out to exist, it looks again at what they hold, and goes on. They are created in one transaction, so
either all are there or none.

## Test
`the_load_generator_goes_on_if_its_tables_appear_after_it_has_looked`, in `crates/ledgerline/tests/cluster/commands.rs`.
