# `import` drops the source's `lc_numeric`, `lc_monetary` and `lc_time` in silence

Found by a model testing imports and change streams.

## How it showed
- **Promise:** a setting in the source's files "is stored for the new database if it changes a statement's meaning", among them "the forms of literals and output". What is not carried is named.
- **Needs:** a source in `de_DE.UTF-8`, a locale that Ledgerline offers. `initdb` writes these settings into `postgresql.conf`. No fault.
- **Seen:** the source's own routine stored 1234.50 for `to_number('1.234,50', '9G999D99')`, and after the move it stored 1.23. `to_char` differs too.
- **Control:** `lc_numeric` is `C`.
- **Cause:** `MEANINGFUL_SETTINGS` in `database.rs` lacks them. Ledgerline refuses such a value with `0A000`, but the import never tries it. `timezone_abbreviations` is missing too.

## Fix
Settings are now part of [the comparison of everything](../import-compares-everything.md): each counts unless a list says that it changes no answer. A locale passes for `C` if the source formats a probe alike under both, so `en_US` moves and `de_DE` is refused. Accepting the database's locale covers `lc_time` and `lc_monetary`, but not `lc_numeric`, which changes amounts.

## Test
`the_settings_are_those_that_the_source_uses_and_a_locale_that_formats_otherwise_is_refused` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
