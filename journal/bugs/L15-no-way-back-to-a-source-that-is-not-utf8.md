# L15: there is no way back to a source that is not UTF8, which shows only after the move

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L3. **Needs:** plain use.
**Shows:** A LATIN1 database passes `--check`, the import and `--finish --way-back` with no warning. The documented `CREATE SUBSCRIPTION way_back` then fails with `client_encoding "LATIN1" is not supported` (3 of 3). **Control:** UTF8.

## Cause
PostgreSQL's subscriber always asks for its database's encoding, and `import/finish.rs` does not look at that.

## Fix
`--way-back` is refused before the pause, and `--check` says so. There is still no way back to such a source: its subscriber overrides any encoding in the connection string, and Ledgerline may store text that it cannot hold.

## Test
`a_way_back_that_the_source_could_not_follow_is_refused_before_the_move`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
