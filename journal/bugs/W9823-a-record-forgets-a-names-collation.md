# W9823: a record forgets that a `name` has the default collation

No release had it.

## How it showed
In `en_US.UTF-8`, with a column `n name COLLATE "default"`, `ORDER BY ROW(n, 1)` gave `A`, `AB`, `a`, where PostgreSQL gives `a`, `A`, `AB`.
So did `ROW(k::name, 1)` for a `text`, a subquery's whole row, and `<` between such values as `record`s.
`ORDER BY n`, the column's indexes, the table's whole rows and `(n, m) < (…)` were right.

## Cause
A field of a row constructor had one flag, `is_collated_c`. Without it the field took its type's collation (`field_collation` in `planner/src/bind/collations.rs`), and that of `name` is C.

## Fix
A second flag, `is_collated_by_default`, says that the field is known to have the default.

## Test
`a_records_field_keeps_the_default_collation_against_its_type`.
