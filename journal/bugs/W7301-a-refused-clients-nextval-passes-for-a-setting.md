# W7301: a refused client's `nextval` passes for a setting

Found by a model testing the second mends of imports.

## How it showed
A superuser's client on the closed source drew an id, and its insert was refused. A failed batch left a gap in Ledgerline's ids. After the opening the sequence stood at 6 with ids up to 405 in use, and 100 charges got `23505`.

## Cause
`is_set` in `import/sequences.sql` takes any movement of a sequence for a setting. Values beyond a setting count only if rows have half of them. The older rule had this fault too.

## Fix
[`import --return`](../failing-back.md) copies each sequence's position from Ledgerline, and the guessing is deleted.

## Test
`failing_back_under_load_and_faults_loses_no_row_and_no_sequences_position`, in `crates/ledgerline/tests/cluster/replication/import_return_generated.rs`.
