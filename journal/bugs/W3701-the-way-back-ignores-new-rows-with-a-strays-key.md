# W3701: the way back ignores new rows whose keys older rows had

Found by a model testing the last mends of disks, backups and import.

## How it showed
A table was seeded with the keys 1 to 5, which left its sequence unused. On Ledgerline it was emptied, and drew the keys 1 to 3. Back on the source, the next insert failed with 23505.
It worked before W3401's fix. 0.2.0 fails too, as it moves no sequence on the way back.

## Cause
`strays` in `import/sequences.rs` notes values by their sequence alone. `set_sequences` in `import/sequences.sql` then passes over them, even if Ledgerline has drawn them since.

## Fix
A stray's value counts as drawn if newer rows have at least half of the sequence's values up to it. So a refilled table moves its sequence, and an updated house account does not.
That is a judgement, since the source cannot tell an insert from an update. Values that were drawn and then mostly deleted are left to the operator, as the manual says of deleted ones.

## Test
`the_way_back_takes_nulls_and_keys_that_are_drawn_again` in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
