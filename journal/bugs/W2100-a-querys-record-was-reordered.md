# W2100: a query's record was reordered by name

Found by a model that tested the mends of the retests.

## How it showed
After `SELECT dst, src, amount INTO r`, `post(r)` stored a second payment where 0.2.0 stores its reversal. It came with I3's fix, and was in no release.

## Cause
Any `record` with a type's fields in another order was taken for a partition's row.

## Fix
Only one whose fields are a table's goes by name. A query's is refused, as in PostgreSQL: by position, `SELECT *` from a partition would swap columns again.

## Test
`a_querys_record_is_not_reordered_to_fit_a_row_type`.
