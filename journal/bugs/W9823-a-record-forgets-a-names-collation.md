# W9823: a record forgets that a `name` has the default collation

**Open.** No release had it.

## How it shows
In `en_US.UTF-8`, with a column `n name COLLATE "default"`, `ORDER BY ROW(n, 1)` gives `A`, `AB`, `a`, where PostgreSQL gives `a`, `A`, `AB`.
So does `ROW(k::name, 1)` for a `text`, a subquery's whole row, and `<` between such values as `record`s.
`ORDER BY n`, the column's indexes, the table's whole rows and `(n, m) < (…)` are right.

## Cause
A field of a row constructor has one flag, `is_collated_c`. Without it the field takes its type's collation (`field_collation` in `planner/src/bind/collations.rs`), and that of `name` is C.

## What a fix needs
The flag must become an optional collation. Refusing such a constructor was rejected, since most are only tested for equality.
