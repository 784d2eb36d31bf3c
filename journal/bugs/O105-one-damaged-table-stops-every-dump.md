# O105: after `accept-tear`, one damaged table stops every `pg_dump`

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: `accept-tear` opens a torn volume "so that it can be dumped". The runbook: "dump what can be read". **Needs:** an operator's step.
**Shows:** two of twelve folders are copied later than the rest, while only `payments` changes. After `accept-tear`, `riders` reads and verifies. `pg_dump --table=riders`, `--exclude-table=payments` and `--schema-only` all fail with "the volume is damaged: malformed tree" (3 of 3). Dropping the damaged table worked twice, and lost the connection once. **Control:** all folders are from one moment.

## Cause
pg_dump reads `pg_class.relpages` of every relation. `size` in `crates/sql/src/statistics/views.rs` samples each tree's leaves for that, and passes `XX001` on. Any `bad_page`, and a missing object under `restore --read-only`, should do the same.

## Fix
`pg_class`, the tables' statistics and the console show a tree that cannot be measured as empty. Reading the table still fails.

## Test
`a_damaged_table_does_not_hide_the_others_from_a_dump` in `crates/server/tests/server/verify.rs`.
