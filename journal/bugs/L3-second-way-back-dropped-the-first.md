# L3: a second `--way-back` dropped the first one's slot

A model testing import and subscriptions found it in 0.2.0.

## How it showed
Two databases were moved in with `--way-back`. The first one's slot was gone, with the 100 rows that it had kept.

## Cause
The command dropped any slot named `way_back`, taking it for its own earlier attempt's. Slots' names are shared by the volume.

## Fix
An import notes its slot's name in its subscription's comment, and drops no other. If another database has `way_back`, it takes `way_back_` and its database's oid, and prints that.
A second source's way back in the same database, which was lost in the same way, is refused before the pause. Naming every slot for its database would have broken the documented statement.

## Test
`no_import_takes_the_way_back_of_another`, in `crates/ledgerline/tests/cluster/replication/import_proof.rs`.
