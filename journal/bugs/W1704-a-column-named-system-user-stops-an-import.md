# W1704: a column named `system_user` stops an import from PostgreSQL 15

A model testing the mends of import found it. 0.2.0 has it too.

## How it showed
`import` fails with "pg_dump's output cannot be read", and changes nothing.

## Cause
The grammar reserves a word that version 15 of `pg_dump` does not quote.

## Fix
None yet. Version 18 of `pg_dump` quotes it. `--quote-all-identifiers` has not been tried.

## Test
`checks/known-bugs/W1704-a-column-named-system-user-stops-an-import.py`, which is expected to fail.
