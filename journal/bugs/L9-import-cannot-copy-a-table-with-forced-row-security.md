# L9: a table with `FORCE ROW LEVEL SECURITY` passes `--check` and can never be copied

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, `--check` "lists what would be refused"; only a value past a limit shows later. **Needs:** plain use.
**Shows:** The schema is committed and the slot is made. Then the copy fails for ever with `0A000`, "COPY FROM not supported with row-level security". So it does, with `42501`, if the owner has given up `INSERT` or lacks `USAGE` on the schema (each 2 of 2). **Control:** those three statements are left out.

## Cause
`copy_table` in `subscriber/first_copy.rs` runs a client's `COPY` as the owner, and `unpublishable` in `import/schema.rs` looks for none of these. The first case is also Y17.

## Fix
A subscription's first copy finds its table and loads it without asking for grants or policies, as its stream always did. The table's code still runs as its owner. PostgreSQL 16 and later have the same limit on the way back, so `--finish` prints `run_as_owner` for such a source.

## Test
`a_table_is_copied_and_followed_although_its_owner_may_not_write_to_it`, in `crates/server/tests/server/subscription_rules.rs`.
