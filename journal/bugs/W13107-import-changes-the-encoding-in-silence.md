# `import` moves a source in `LATIN1` or `SQL_ASCII` without a word, though `md5` and `length` then answer otherwise

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 114. `C` is "sure to give the same answers".
- **Steps:** a source in `LATIN1` with the locale `C`, and a key of `md5(reference)`. No fault.
- **Seen:** no call objects. A repeated payment that the source ignored is booked again after the move.
- **Control:** UTF8. **How often:** 3 of 3.
- **Cause:** `Locale::of` in `import/locale.rs` looks at the encoding only for the order of text. It lets `SQL_ASCII` pass too, where `length` and `left` count bytes.

## Fix
Any encoding but UTF8 is refused until it is accepted by its name, as a locale is. That costs a source in `SQL_ASCII` one option, even if all its text is ASCII.

## Test
`a_way_back_that_the_source_could_not_follow_is_refused_before_the_move` in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
