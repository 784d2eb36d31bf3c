# M108: `ON CONFLICT DO NOTHING` gives `23505` on a unique index that is not valid

Found by a model testing the paths of writes and of DDL.

## How it showed
**Promise:** the SQL promise. **Needs:** plain use, after a failed concurrent build. By reading, during any such build too.
**Shows:** with no conflict target, PostgreSQL skips the duplicate, and Ledgerline fails the statement (3 of 3). **Control:** the build succeeds.

## Cause
the arbiters come from the indexes that may be read (crates/planner/src/bind/from.rs keeps only `valid` ones), while `IndexRule::takes_entries` decides which are enforced.

## Fix
With no target, the arbiters are all the indexes that `refuses_duplicates`, in a table and in each leaf. A named target still needs a valid index, as in PostgreSQL.

## Test
`crates/sql/tests/schedules/invalid_indexes.txt`.
