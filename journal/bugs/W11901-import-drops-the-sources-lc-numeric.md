# `import` drops the source's `lc_numeric`, `lc_monetary` and `lc_time` in silence

Found by a model testing imports and change streams.

## How it showed
- **Promise:** a setting in the source's files "is stored for the new database if it changes a statement's meaning", among them "the forms of literals and output". What is not carried is named.
- **Needs:** a source in `de_DE.UTF-8`, a locale that Ledgerline offers. `initdb` writes these settings into `postgresql.conf`. No fault.
- **Seen:** the source's own routine stored 1234.50 for `to_number('1.234,50', '9G999D99')`, and after the move it stored 1.23. `to_char` differs too.
- **Control:** `lc_numeric` is `C`.
- **Cause:** `MEANINGFUL_SETTINGS` in `database.rs` lacks them. Ledgerline refuses such a value with `0A000`, but the import never tries it. `timezone_abbreviations` is missing too.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11901-import-drops-the-sources-lc-numeric.py) is expected to fail.
