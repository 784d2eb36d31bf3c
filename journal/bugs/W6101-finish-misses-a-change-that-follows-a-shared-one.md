# W6101: `--finish` misses a change that follows a shared one

Found by a model testing import, streams and dumps.

## How it showed
A column was renamed on both sides, and the second call was repeated. The source alone then narrowed a policy that names the column. `--finish` passed, and on Ledgerline a role read a row that the source hid. By reading, the same holds for everything on a renamed table, for a routine or policy made on both sides since the last call, and for a routine with a new overload.

## Cause
`texts::differences` in `import/texts.rs` reports an object only if it has a first digest and Ledgerline's still equals that. `Import::subscribe` never renews a digest (`or_insert_with`). The two servers' present texts differ here, and nothing is said.

## Fix
Each call without `--finish` takes new digests of the definitions that both sides have changed (`texts::renew`). The guide says to repeat it after each migration.
Without that call, a shared change and a later one of the source's look like one shared change. The two servers print one expression differently, so their texts cannot be compared with each other.

## Test
`no_change_of_the_sources_is_missed_during_the_copy_or_after_a_shared_one`, in `crates/ledgerline/tests/cluster/replication/import_drift.rs`.
