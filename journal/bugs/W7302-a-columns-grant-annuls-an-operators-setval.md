# W7302: a column's grant annuls an operator's `setval`

Found by a model testing the second mends of imports.

## How it showed
After `GRANT SELECT (id)` on the source, the operator set the sequence below a reserved id, 2147483647. The opening moved it there all the same, and the next insert failed with `2200H`.

## Cause
Since the fix of W6601, `is_migrated` in `import/sequences.sql` tests the age of the row in `pg_attribute`, which a grant changes too.

## Fix
[`import --return`](../failing-back.md) copies each sequence's position from Ledgerline, and the guessing is deleted.

## Test
`failing_back_under_load_and_faults_loses_no_row_and_no_sequences_position`, in `crates/ledgerline/tests/cluster/replication/import_return_generated.rs`.
