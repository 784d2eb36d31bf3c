# After an import from the locale `C`, text search misses stored vectors of text beyond ASCII

Found by a model testing imports and change streams.

## How it showed
- **Promise:** "`C`, `POSIX` and `C.UTF-8` are sure to give the same answers".
- **Needs:** a source in `C` with a `tsvector` column that is not generated, and text beyond ASCII, even a curly apostrophe. No fault.
- **Seen:** a search for each place's own name found 5 of 5 on the source, and 1 of 5 after the move. `--check` and `--finish` passed.
- **Control:** both databases have `C.UTF-8`, and all 5 are found.
- **Cause:** Ledgerline's text search follows Unicode in every locale, as `docs/develop/locales.md` says, and PostgreSQL's follows `LC_CTYPE`. `Locale::changed_by` in `locale.rs` takes `C` into `C` for no change, and the stored vectors are copied as they are.

## Fix
A source whose `LC_CTYPE` is `C` is searched for stored vectors and queries with a byte beyond ASCII, also inside domains, arrays and rows. Finding one refuses the import until `text search` is accepted. Refusing every vector would have stopped the many sources with only ASCII.
The search reads whole tables, so its last run is just before the pause. A source whose very first such word arrives in those seconds is missed.

## Test
`words_that_searches_would_miss_are_refused_and_what_stays_behind_is_named` in `crates/ledgerline/tests/cluster/replication/import_definitions.rs`.
The finder's script, which was on record as failing, passed after the fix. The Rust test was written afterwards, and was not run on the old code.
