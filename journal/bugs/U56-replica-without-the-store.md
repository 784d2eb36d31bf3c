# U56: `status` hid why a replica could not find the writer

## How it showed
A writer that was cut off from the metadata store handed over, as it should. `status` then showed it as a replica that
was waiting for the new writer, and no longer named the store. It would have waited for good.

## Cause
A node learns of a new writer from the store. `status` reported an unreachable store only for a node with no other
trouble, and this one also refused reads.

## Fix
For a node that has not found the writer, the unreachable store is the trouble that is reported.

## Test
`a_writer_that_is_cut_off_from_the_metadata_store_is_named_and_replaced`, in
`crates/ledgerline/tests/cluster/health.rs`, now also asks after the handover.
