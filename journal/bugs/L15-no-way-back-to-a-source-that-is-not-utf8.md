# L15: there is no way back to a source that is not UTF8, which shows only after the move

Found by a model testing imports and change streams.

## How it showed
**Promise:** as L3. **Needs:** plain use.
**Shows:** A LATIN1 database passes `--check`, the import and `--finish --way-back` with no warning. The documented `CREATE SUBSCRIPTION way_back` then fails with `client_encoding "LATIN1" is not supported` (3 of 3). **Control:** UTF8.

## Cause
PostgreSQL's subscriber always asks for its database's encoding, and `import/finish.rs` does not look at that.

## Fix
None yet.

## Test
`checks/known-bugs/L15-no-way-back-to-a-source-that-is-not-utf8.py`, which is expected to fail.
