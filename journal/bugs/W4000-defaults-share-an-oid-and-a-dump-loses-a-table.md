# W4000: defaults share an OID and a dump loses a table

Found by a model testing dumps and the runbook.

## How it showed
Two tables whose OIDs differ by a multiple of 2^20 make a dump that restores without one of them, and `pg_dump` gives no warning.
Both need a default at the same column number, such as a serial `id`. The default is written before its sequence, and `psql` then lost the other table's rows too. Temporary tables and other DDL use OIDs up. By arithmetic, 1,000 tables spread over many millions of OIDs have such a pair about one time in three.

## Cause
`default_oid` in `sql/src/pg_catalog/classes.rs` is `1 << 31 | table << 11 | column`, which keeps only 20 bits of the table's OID.

## Fix
None yet. Restore each dump on trial, and create one of the two tables again.

## Test
`checks/known-bugs/W4000-defaults-share-an-oid-and-a-dump-loses-a-table.py`.
