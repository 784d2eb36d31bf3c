# U57: `rebuild-metadata` gave up on a store that was slow to answer

## How it showed
The command failed if the new metadata store missed one call, as one that has only just started on a busy machine may.
Tests of the rebuild could fail in the same way.

## Cause
A call to the store ends after a second, and the command made each only once.

## Fix
It tries again for ten seconds while the store is unavailable.

## Test
`a_rebuild_waits_for_a_metadata_store_that_is_slow_to_answer`, in `crates/ledgerline/tests/cluster/commands.rs`.
