# Y22: an `UPDATE` of an array's element or a `jsonb` key skips rows that the role may update

Found by a model testing rights.

## How it showed
**Promise:** the first promise. It is not among the listed differences. **Needs:** plain use, with an `UPDATE` policy that is wider than the `SELECT` policy.
**Shows:** `UPDATE t SET tags[1] = 5, doc['k'] = '5'` changes 2 rows in PostgreSQL and 1 here. With the `UPDATE` privilege alone it gets `42501`, and PostgreSQL runs it. 3 of 3. **Control:** whole columns are assigned.

## Cause
the column's old value counts as read in `require_readable`, crates/planner/src/bind/column_privileges.rs, which also turns the `SELECT` policies on.

## Fix
The binding of `SET` notes what it reads, for `UPDATE`, `MERGE` and an upsert alike, while a stand-in takes the place of the column's old value.
A composite's field had the same fault.

## Test
`crates/sql/tests/scripts/hidden_rows.sql`.
