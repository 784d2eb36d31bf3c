# Tables from PostgreSQL 18 can refuse writes after an import: a partition loses its parent's identity, and `NOT NULL … NOT VALID` on a row type gets stricter

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 160 and 208.
- **Seen:** a partition loses its parent's identity, unnamed, so an insert into it gets `23502`. `NOT NULL … NOT VALID` on a composite column becomes a stricter check, so a valid row with a null field gets `23514` at any update.
- **Control:** `bigserial`, and a valid constraint. **How often:** 3 of 3.
- **Cause:** `import/dialect.rs` writes `IS NOT NULL`, where `IS DISTINCT FROM NULL` is meant. Partitions have PostgreSQL 15's rule for identities, and nothing looks for the newer one.

## Fix
The check says `IS DISTINCT FROM NULL`. A partition gets a default from its parent's sequence, and the call names that. Unlike an identity, the default needs `USAGE` on the sequence, and takes a given value.

## Test
`only_keywords_are_reworded_and_never_names_or_literals` in `import/dialect.rs` has the check. `a_managed_source_is_closed_and_opened_again_and_what_is_not_carried_is_named` in `crates/ledgerline/tests/cluster/replication/import_managed.rs` has the partition, but only when `PGBIN` names PostgreSQL 18.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
