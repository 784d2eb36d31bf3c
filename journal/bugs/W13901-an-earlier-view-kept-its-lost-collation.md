# W13901: a view of 0.3.0 kept its lost collation, and refused its own text

Found by a model that tried to break the fixes of W11501 and W11503.

## How it showed
A view that 0.3.0 made called a function with a parameter of a domain collated C. After the upgrade it gave other rows than its query did, `verify` passed, and replacing it by the same text got `42P16`.

## Cause
A view's columns keep the collations that were derived at its creation. Readers and the new refusal both trusted those.

## Fix
`verify` derives them again, and names a view or a materialized view that differs. `CREATE OR REPLACE VIEW` may change such a column's collation. A view over it is then named in its turn.
The upgrade does not change the views by itself, so they give the old rows until they are replaced.

## Test
`a_view_whose_column_lost_its_collation_is_named_until_it_is_replaced`. It was not run on the code before the fix, where the finder's script failed.
