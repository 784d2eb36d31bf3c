# M103: a type changed while a new table was being filled

Found by a model reading the paths of writes and of DDL.

## How it showed
The query of `CREATE TABLE AS` called a function that dropped a field of a result's type. The table was committed, and could not be read.

## Cause
The table is not in the catalog until it is full, so the DDL neither rewrote nor tested it. At the end only the types' existence was checked.

## Fix
The statement gets `0A000` if any type in its columns has other fields or constraints than at its start. Saving the table first would let the DDL see it, but would then refuse that DDL as well, since the table is in use.

## Test
`a_new_table_is_not_kept_if_its_query_alters_one_of_its_types`.
