# W3203: a view of a natural join needed new rights after a rename

Found by a model testing the mends of DDL, views and indexes.

## How it showed
Its owner could read only the joined column. After that was renamed, the view gave `42501`, as in 0.2.0. It works in PostgreSQL.

## Cause
S14's fix narrowed the subquery that stands in for the table, but took `NATURAL` for a star.

## Fix
The subquery has the columns that the view is recorded to read. Both 0.1.0 and 0.2.0 record those that it joins by.

## Test
`crates/sql/tests/schedules/natural_views.txt`.
