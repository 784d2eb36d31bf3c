# W4000: defaults share an OID and a dump loses a table

Found by a model testing dumps and the runbook.

## How it showed
Two tables whose OIDs differ by a multiple of 2^20 make a dump that restores without one of them, and `pg_dump` gives no warning.
Both need a default at the same column number, such as a serial `id`. The default is written before its sequence, and `psql` then lost the other table's rows too. Temporary tables and other DDL use OIDs up. By arithmetic, 1,000 tables spread over many millions of OIDs have such a pair about one time in three.

## Cause
`default_oid` in `sql/src/pg_catalog/classes.rs` is `1 << 31 | table << 11 | column`, which keeps only 20 bits of the table's OID.

## Fix
`default_oids` numbers all of a catalog's defaults at once, for `pg_attrdef` and `pg_depend`. A default whose first choice is
taken draws others by a hash, so only such a one has a number that depends on other tables. A stored OID would have changed
the format of every table with a default.

## Test
`crates/server/tests/server/dumps.rs`: `defaults_have_distinct_oids_however_far_apart_their_tables_are`.
