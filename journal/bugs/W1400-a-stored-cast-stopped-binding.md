# W1400: a cast that 0.2.0 had stored stopped binding

Found by a model reviewing the mends of partitions.

## How it showed
After an upgrade, a view with `t::other` got `42846`, and so did each write to a table with such an index. No release had this.

## Cause
The mend for partitions' rows refused casts by position between named types, in stored SQL too.

## Fix
Stored SQL keeps the cast by position. One between types with the same fields in another order still went by name, which was W2501.

## Test
`a_stored_cast_of_a_whole_row_to_an_unrelated_type_still_goes_by_position`.
