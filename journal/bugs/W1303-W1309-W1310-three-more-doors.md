# W1303, W1309, W1310: other ways into M105, C111 and M117

Found by a model that tested the mends of types and definitions.

## How it showed
`ADD PRIMARY KEY USING INDEX` took an index on `(a, a)`, so a foreign key let orphans in. `ALTER ROLE … SET transaction_isolation` was accepted and ignored. A constraint trigger could share a constraint's name.

## Cause
Each test was made on only one of the ways to such a definition.

## Fix
Both ways to make a key share one test of its columns. A stored setting gets the login's `25001`. Constraint triggers count among a table's names.

## Test
`crates/sql/tests/scripts/refused_definitions.sql`.
