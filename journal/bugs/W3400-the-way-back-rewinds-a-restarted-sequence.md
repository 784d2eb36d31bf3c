# W3400: the way back rewinds a restarted sequence

Found by a model testing the mends of import.

## How it showed
A source had the keys 1 to 9 and `setval(…, 10, false)`. Row 3 was updated on Ledgerline. Back on the source, the next insert failed with 23505. 0.2.0 gave it 10.

## Cause
`set_sequences` in `import/sequences.sql` reads `pg_sequence_last_value`, which is null after a restart. It took that for the sequence's start, and so set the sequence to the updated row's key.

## Fix
If such a sequence has a newer row, it is drawn from once to learn where it stands. That can skip one value. Reading the sequence by its name was dropped, as its owner could put a view in its place.

## Test
`an_update_on_the_way_back_neither_rewinds_a_sequence_nor_uses_it_up`, in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
