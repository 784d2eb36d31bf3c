# O109: after step 2 of `MetadataLost`, the alert pages for ever, and a writer refuses to hand over

Found by a model testing the operator's tools.

## How it showed
**Promise:** the runbook's MetadataLost: "The alert fires if that has not happened", and its step 2. **Needs:** a rare mixture.
**Shows:** etcd is emptied, a storage node starts on an empty folder and draws a new id, and a replica starts meanwhile, as when a zone's machines are replaced. Step 2 mends the store, and `status` is healthy. That replica's `ledgerline_metadata_lost` stays 1. Once it is the writer, `switchover` fails with "the metadata store is an old copy or has been emptied" (3 of 3). **Control:** the replica starts after step 2.

## Cause
`check_store` in `crates/volume/src/reach.rs` keeps the first id that it read for the life of the process. `could_take_over` and `is_better` read the same flag.

## Fix
A node takes the id from the first volume that it finds, in place of any that it read before.

## Test
`a_replica_that_started_on_a_store_with_another_id_takes_the_one_of_its_volume`, in `crates/sim/tests/scenarios/stewardship.rs`.
