# A database that `import --return` has closed refuses some changes of roles and databases

Found by a model testing clients and connectors.

## How it showed
- **Promise:** `migrate.md`, "Its roles and databases can still be changed".
- **Seen:** `ALTER ROLE … RENAME`, `ALTER DATABASE … OWNER` and `REVOKE CONNECT` get `25006` there.
- **Control:** the same before `--return`. **How often:** 3 of 3.
- **Cause:** `sql/src/closed.rs` lets only some of those statements through.

## Fix
Renaming, a change of owner, grants and comments pass if their object is a role or a database.

## Test
`crates/server/tests/server/closed_databases.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
