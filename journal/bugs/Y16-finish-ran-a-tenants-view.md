# Y16: `import --finish` ran a tenant's view as the superuser

A model testing roles and rights found it in 0.2.0.

## How it showed
A tenant put a view in its table's place. The comparison read it, and its function showed a closed table's value.

## Cause
Tables were read by name, in a superuser's session that allowed views.

## Fix
Every session of `crates/source` sets `restrict_nonsystem_relation_kind`, as `pg_dump` does. Checking the name first would leave a race, since a schema is renamed without its tables' locks.
That also guards the source, in the comparison and in a first copy, if its PostgreSQL is from August 2024 or later. A first copy also checks that the name still means the snapshot's table.

Over twenty kinds of statement in a dump were tried with a function that tells who runs it. One did: `ATTACH PARTITION` ran a domain's check on the bound as the superuser. A constant bound is now computed as the parent's owner.

## Test
`a_tenants_function_never_runs_as_the_superuser`, in `crates/ledgerline/tests/cluster/replication/import_rights.rs`.
`nothing_that_has_taken_a_tables_name_since_the_snapshot_is_read_in_its_place` is in `first_copy.rs` beside it.
