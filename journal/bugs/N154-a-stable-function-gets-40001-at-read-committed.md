# N154: A stable function can get `40001` at any isolation level

Found by a model reading the project's records.

## How it showed
A stable function can get `40001` at any isolation level, and so can a statement whose function wrote before its row was locked. PostgreSQL's applications do not retry at `READ COMMITTED`. (`docs/sql-differences.md`, `docs/sql.md`)

## Cause
A stable function reads its caller's snapshot, but is planned with the newest catalog. An index that the snapshot lacks would look empty, so the statement was refused.

## Fix
In part. Such a statement is now planned again without those indexes. That also mends the last stable function of W414.

Two refusals stay open. A table that was *made or rewritten* after the snapshot has no tree there; PostgreSQL shows it as empty, which would be worse than a retry.
And a function's write before its row's lock would have to be kept or repeated as PostgreSQL's plan happens to, which was not attempted.

Reading a new table as empty was looked into, and not built. The list of indexes that a plan does without lasts for the transaction, which is harmless for an index. For a table it would hide
the rows from later snapshots too. The engine cannot do it either, since it does not tell a tree that is too new from one whose root was freed.

## Test
`a_stable_function_does_without_an_index_that_its_snapshot_lacks`. What remains is a stated difference or limit, and its script is deleted. [The verdict](../rows-views-and-revocations.md#five-verdicts) compares it with PostgreSQL.
