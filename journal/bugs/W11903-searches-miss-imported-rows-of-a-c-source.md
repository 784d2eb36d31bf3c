# After an import from the locale `C`, text search misses stored vectors of text beyond ASCII

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "`C`, `POSIX` and `C.UTF-8` are sure to give the same answers".
- **Needs:** a source in `C` with a `tsvector` column that is not generated, and text beyond ASCII, even a curly apostrophe. No fault.
- **Seen:** a search for each place's own name found 5 of 5 on the source, and 1 of 5 after the move. `--check` and `--finish` passed.
- **Control:** both databases have `C.UTF-8`, and all 5 are found.
- **Cause:** Ledgerline's text search follows Unicode in every locale, as `docs/develop/locales.md` says, and PostgreSQL's follows `LC_CTYPE`. `Locale::changed_by` in `locale.rs` takes `C` into `C` for no change, and the stored vectors are copied as they are.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11903-searches-miss-imported-rows-of-a-c-source.py) is expected to fail.
