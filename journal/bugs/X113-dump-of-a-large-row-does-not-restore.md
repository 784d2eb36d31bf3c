# X113: a table with one `bytea` of 140 MB is dumped without a warning, and its dump does not restore

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: a stored row may have 200 MB. No limit on a line of `COPY` is stated. **Needs:** plain use.
**Shows:** `pg_dump -Fc` succeeds. `pg_restore` fails with "a row of COPY data exceeds 256 MB", and leaves the table empty, its small rows included (2 of 2, and once with a plain dump).
**Control:** with 100 MB it restores.

## Cause
`crates/sql/src/copy/decode.rs` bounds a line by `MAX_VALUE_BYTES`, while `encode.rs` writes up to 1 GB. Hex doubles a `bytea`. By reading, text full of escapes and nested records meet it too.

## Fix
A line that is read may have 1 GB, as one that is written. It is charged while it arrives, and so is the parsing of its fields.

## Test
`a_line_may_be_longer_than_any_value` in `crates/sql/src/copy/decode.rs`, and `small_budget::a_line_of_copy_is_charged_before_its_end_has_come`.
