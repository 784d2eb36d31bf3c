# W4004: moving an extension's function breaks the dump

Found by a model testing dumps and the runbook.

## How it showed
Moving an extension's first function to another schema moves the whole extension in the dump, and tables that call its other functions are not restored.

## Cause
`Extension::installed` in `sql/src/ddl/extension.rs` takes the extension's schema from that function.

## Fix
An extension's function may move only to a schema that has another of its functions, and otherwise gets `0A000`. PostgreSQL
allows the move, but its dump forgets it. An extension that is split already must be brought together before it is dumped.

## Test
`crates/server/tests/server/dumps.rs`: `an_extensions_functions_stay_in_one_schema`.
