# W1704: a column named `system_user` stops an import from PostgreSQL 15

A model testing the mends of import found it. 0.2.0 has it too.

## How it showed
`import` fails with "pg_dump's output cannot be read", and changes nothing.

## Cause
The grammar reserves a word that version 15 of `pg_dump` does not quote.

## Fix
`pg_dump` runs with `--quote-all-identifiers`, and the comparison quotes every column. The schemas of 13 files of the logic tests gave the same catalog with and without that option.

## Test
`a_drawn_source_moves_in_under_load_and_back`, in `crates/ledgerline/tests/cluster/replication/import_generated.rs`.
