# W6100: `--finish` misses a migration during the schema's copy

Found by a model testing import, streams and dumps.

## How it showed
A migration that narrowed a policy and replaced a fee's function was open when `import` began, and committed while `pg_dump` waited for its lock. `--finish` passed. On Ledgerline the fee was 10 and not 20, and a role read a row that the source hid. Any commit between the dump's snapshot and the end of the restore should do the same.

## Cause
`Import::subscribe` in `import/mod.rs` takes the first digests (`texts::read`) after `schema::copy` has dumped and restored. A change in between is in the source's first digest but not in the copy, so `texts::differences` never sees it.

## Fix
None yet. Run no migration on the source during the first `import` call.

## Test
`checks/known-bugs/W6100-finish-misses-a-migration-during-the-schemas-copy.py`, which is expected to fail.
