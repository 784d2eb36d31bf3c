# `import` moves a source in `LATIN1` or `SQL_ASCII` without a word, though `md5` and `length` then answer otherwise

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 114. `C` is "sure to give the same answers".
- **Steps:** a source in `LATIN1` with the locale `C`, and a key of `md5(reference)`. No fault.
- **Seen:** no call objects. A repeated payment that the source ignored is booked again after the move.
- **Control:** UTF8. **How often:** 3 of 3.
- **Cause:** `Locale::of` in `import/locale.rs` looks at the encoding only for the order of text. It lets `SQL_ASCII` pass too, where `length` and `left` count bytes.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13107-import-changes-the-encoding-in-silence.py) is expected to fail.
