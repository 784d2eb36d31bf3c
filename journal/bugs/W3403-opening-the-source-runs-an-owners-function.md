# W3403: the statement that opens the source runs an ordinary role's function

Found by a model testing the mends of import.

## How it showed
The source database's owner made `ledgerline_way_back.set_sequences()` during an import. `--finish --way-back` was killed in the pause, the operator ran the printed statement, and the owner became a superuser. 0.2.0 calls no function.

## Cause
`catch_up` in `import/sequences.rs` called whatever had that name, although the command replaces the schema only late in the pause.

## Fix
The statement calls the function only if a superuser owns the schema, and sets its own search path.

## Test
`the_statement_that_opens_the_source_runs_no_ordinary_roles_function`, in `crates/ledgerline/tests/cluster/replication/import_edges.rs`.
