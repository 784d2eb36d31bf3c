# W4001: a column named `system_user` stops every dump

Found by a model testing dumps and the runbook.

## How it showed
One column named "system_user" makes `pg_dump` 15 fail for the whole database.
`--quote-all-identifiers`, which mended W1704 for `import`, is refused too. Quoted functions or parameters named `json_value` or `json` are dumped, but do not restore.

## Cause
`catalog/src/parse/mod.rs` refuses the bare word, which version 15 does not quote, and `quote_all_identifiers` cannot be turned on.

## Fix
`parse/newer_keywords.rs` masks the underscore of each later key word while the parser runs, so it reads a plain name, and no
position shifts. That also mends `json_value` and its kin as functions' names, which `pg_dump` 15 does not quote either. A
function or parameter named `json` still needs its quotes.

## Test
`crates/server/tests/server/dumps.rs`: `later_versions_key_words_are_plain_names`.
