# W80, W81: two differences that generated schema changes found

## How they showed
A new test draws chains of 60 schema changes over names that collide, and compares every view, default, check and index with
PostgreSQL after each. It then dumps the result, restores it on both servers, and compares again. In its first 520 chains, of some
17,000 accepted changes, no stored SQL changed its meaning. Two statements were accepted that PostgreSQL treats otherwise.

- **W80.** A check passed a column to a function that had an overload in another schema of the search path. When the column's type
  changed, PostgreSQL chose among both schemas, and Ledgerline kept to the first. So the two could come to enforce different checks.
- **W81.** `RETURNING *` on a table without columns returned an empty row, where PostgreSQL fails with `42601`.

## Cause
A stored call names its function's schema, so that it does not depend on anybody's search path. PostgreSQL writes the check out
and reads it again under the path of the session that alters the table. The second case was simply not checked.

## Fix
The change of type is refused with `0A000` when the path offers the function from more than one schema. It succeeds with a path
that has only one of them. An empty `RETURNING` list is PostgreSQL's error.

## Cost
That one refusal, which `docs/sql.md` lists.

## Test
`a check's column keeps its type while the search path offers its function from two schemas` and the schedule after it, in
`crates/server/tests/schedules/stored_sql_under_ddl.txt`. The generator is `crates/ledgerline/tests/cluster/differential/migrations.rs`,
and `DIFFERENTIAL_SEED` picks other chains.
