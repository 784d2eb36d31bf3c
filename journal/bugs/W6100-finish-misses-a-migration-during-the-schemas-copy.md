# W6100: `--finish` misses a migration during the schema's copy

Found by a model testing import, streams and dumps.

## How it showed
A migration that narrowed a policy and replaced a fee's function was open when `import` began, and committed while `pg_dump` waited for its lock. `--finish` passed. On Ledgerline the fee was 10 and not 20, and a role read a row that the source hid. Any commit between the dump's snapshot and the end of the restore should do the same.

## Cause
`Import::subscribe` in `import/mod.rs` takes the first digests (`texts::read`) after `schema::copy` has dumped and restored. A change in between is in the source's first digest but not in the copy, so `texts::differences` never sees it.

## Fix
The source's digests are read before the dump and after it, and the dump is made again until they agree, five times at most. Those are the first digests.
A call that is killed between the schema's commit and storing them, a matter of milliseconds, leaves that to the next call, as before.

## Test
`no_change_of_the_sources_is_missed_during_the_copy_or_after_a_shared_one`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
