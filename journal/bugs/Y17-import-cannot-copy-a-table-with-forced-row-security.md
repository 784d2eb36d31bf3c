# Y17: import can never copy a table that its own owner may not `COPY` into

Found by a model testing rights.

## How it showed
**Promise:** docs/replication.md, `--check` "lists what would be refused". **Needs:** an operator's step.
**Shows:** this is L9 with two more triggers. Besides `FORCE ROW LEVEL SECURITY`, a table whose owner has given up `INSERT`, or has no `USAGE` on its schema, passes `--check` and gets none of its rows. 3 of 3. **Control:** the tables without those settings.

## Cause
`copy_table` in crates/sql/src/replication/subscriber/first_copy.rs runs a plain `COPY FROM` as the owner. The stream applies no policy.

## Fix
That of [L9](L9-import-cannot-copy-a-table-with-forced-row-security.md).

## Test
`a_table_is_copied_and_followed_although_its_owner_may_not_write_to_it`, in `crates/server/tests/server/subscription_rules.rs`.
