# Tables from PostgreSQL 18 can refuse writes after an import: a partition loses its parent's identity, and `NOT NULL … NOT VALID` on a row type gets stricter

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 160 and 208.
- **Seen:** a partition loses its parent's identity, unnamed, so an insert into it gets `23502`. `NOT NULL … NOT VALID` on a composite column becomes a stricter check, so a valid row with a null field gets `23514` at any update.
- **Control:** `bigserial`, and a valid constraint. **How often:** 3 of 3.
- **Cause:** `import/dialect.rs` writes `IS NOT NULL`, where `IS DISTINCT FROM NULL` is meant. Partitions have PostgreSQL 15's rule for identities, and nothing looks for the newer one.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13115-imported-tables-of-postgresql-18-refuse-writes-that-it-took.py) is expected to fail.
