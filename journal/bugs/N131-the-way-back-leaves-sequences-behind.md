# N131: The way back does not carry sequences or transaction ids

Found by a model reading the project's records.

## How it showed
The way back does not carry sequences or transaction ids. Unless they are set by hand, PostgreSQL hands out used values. (`docs/replication.md`)

## Cause
Logical replication sends no sequence, and nothing else set the source's.

## Fix
`--way-back` leaves a function on the source (`import/sequences.sql`) that moves each sequence past the new rows of the columns that draw from it. The printed statement that opens the source calls it, and otherwise the first insert does. It reads a table whole if the column has no index.

A replica trigger that set the sequence as each row arrived stopped the way back, since the closed source's subscriber may not call `setval`. Moving the sequences far ahead at `--finish` would waste much of their range.

Mended in part. A sequence that no column shows, or that cycles, is only listed by `--finish`, and values whose rows were deleted can be given again. Transaction ids are not carried, as PostgreSQL can set them only with `pg_resetwal` while it is stopped.

These were weighed for the rest, and not built. The source cannot ask Ledgerline for a value without an extension such as `dblink`. A published table of positions would add a logged write to `nextval`, and a table to every user's schema.
A command that copies the sequences at the return would be a new feature, and a step that the operator can miss just as well.

That last judgement was wrong, as the source stays closed until the command has run. [`import --return`](../failing-back.md) now copies every sequence's position, and the function is deleted. Transaction ids remain a limit of PostgreSQL's, which the command and the manual state.

## Test
`failing_back_under_load_and_faults_loses_no_row_and_no_sequences_position`, in `crates/ledgerline/tests/cluster/replication/import_return_generated.rs`.
