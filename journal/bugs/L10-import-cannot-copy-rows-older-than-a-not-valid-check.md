# L10: rows that are older than a `NOT VALID` check pass `--check` and can never be copied

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L9. **Needs:** plain use.
**Shows:** The source has `CHECK (cents > 0) NOT VALID` and one old row with 0. The copy fails for ever with `23514` (2 of 2). **Control:** no old row breaks the check.

## Cause
`copy` in `import/schema.rs` runs the whole dump before the rows, also the part that `pg_dump` puts after them. A domain's `NOT VALID` check is in that part too.

## Fix
A subscription asks its source which checks are not validated, and leaves out those that have such a name and are not validated here either. That covers tables and domains, in the first copy and in the stream, where an update of an old row would fail a domain's check. A check that only the subscriber has still applies. Adding the checks at `--finish` would have left an aborted import without them.

## Test
`old_rows_may_break_a_check_only_if_neither_side_has_validated_it`, in `crates/server/tests/server/subscription_rules.rs`.
