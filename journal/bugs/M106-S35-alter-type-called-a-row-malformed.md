# M106, S35: `ALTER TYPE` called a sound row malformed

Found by a model reading the paths of writes and of DDL, and one testing composite types.

## How it showed
Once a column of the type had been added with a default, any change of fields gave `XX001`.

## Cause
The test of the table's expressions compiled its layout with the new type, and so decoded the value that stands in for the column in older rows, which still had the old fields.

## Fix
That test leaves the value out. The rewrite reads it with the old type, and removes it.

## Test
`crates/sql/tests/scripts/nested_values.sql` has PostgreSQL 15's output, which the old code does not give.
