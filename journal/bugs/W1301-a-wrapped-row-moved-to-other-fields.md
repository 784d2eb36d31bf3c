# W1301: a `ROW` under `coalesce` still moved to other fields

Found by a model that tested the mends of types and definitions.

## How it showed
S18's fix did not cover `DEFAULT coalesce(ROW(1, 200), NULL)`.

## Cause
Such a record is converted by a cast when it runs, which noted nothing.

## Fix
That cast notes the fields that it fills too.

## Test
`fields_cannot_be_replaced_under_stored_sql_that_lists_them`.
