# W2501: the upgrade turns a stored row cast round

Found by a model testing backups and upgrades.

## How it showed
After the upgrade a `BEGIN ATOMIC` procedure stores payer and payee swapped, and a policy shows another user's row. `verify` passes, and the changelog says to review only views.
Checks and generated columns change too, and a unique index on such a cast admits a duplicate.

## Cause
`cast_to_ancestor` (`planner/src/bind/partition_rows.rs`) goes by name for all stored SQL, in case a partition was detached. It does so even for types that are not tables.

## Fix
Stored SQL goes by name only from a partition to a table that is above it, or was. All else goes by position, as in 0.2.0.
Asking only that the target be partitioned was dropped, since 0.2.0 could store a cast to one from any table. So `DETACH` notes each
ancestor whose columns are in another order. `ATTACH` is refused with `0A000` while a stored cast would be turned round by it.

The note is a hidden option of the table, since nodes of 0.2.0 refuse a new field. The cost is that such a node shows it, also in a
dump, if a reordered partition is detached during a rolling upgrade.

A cast that 0.2.0 stored from an attached partition to its ancestor does change: going by position there was I3.
Its indexes are rebuilt (W2850). The other changes to the binder since 0.2.0 were read for kin, which gave W2851.

## Test
`a_stored_cast_to_the_same_fields_in_another_order_still_goes_by_position` and `attaching_a_table_does_not_turn_a_stored_cast_round`, in `crates/server/tests/server/earlier_rows.rs`.
