# X113: a table with one `bytea` of 140 MB is dumped without a warning, and its dump does not restore

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: a stored row may have 200 MB. No limit on a line of `COPY` is stated. **Needs:** plain use.
**Shows:** `pg_dump -Fc` succeeds. `pg_restore` fails with "a row of COPY data exceeds 256 MB", and leaves the table empty, its small rows included (2 of 2, and once with a plain dump).
**Control:** with 100 MB it restores.

## Cause
`crates/sql/src/copy/decode.rs` bounds a line by `MAX_VALUE_BYTES`, while `encode.rs` writes up to 1 GB. Hex doubles a `bytea`. By reading, text full of escapes and nested records meet it too.

## Fix
None yet.

## Test
`checks/known-bugs/X113-dump-of-a-large-row-does-not-restore.py`, which is expected to fail.
