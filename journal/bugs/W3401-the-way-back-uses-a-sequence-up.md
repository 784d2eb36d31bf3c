# W3401: the way back uses a sequence up

Found by a model testing the mends of import.

## How it showed
A source had an old row with the key 2147483647, which was updated on Ledgerline. Back on the source, every insert failed with 2200H. 0.2.0 left the sequence alone.

## Cause
`set_sequences` in `import/sequences.sql` tells new rows by their `xmin`, which an update renews too.

## Fix
`--finish --way-back` first notes the values that lie beyond their sequence, and those do not count. That costs one more read of each such column on the source, before the pause.

It keeps the farthest 1,000 of each column. One that a client supplies after that read still moves the sequence.

## Test
`an_update_on_the_way_back_neither_rewinds_a_sequence_nor_uses_it_up`, in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
