# S38: text search stores other lexemes than PostgreSQL, so Russian words with "ё" and numbers in Arabic or full-width digits are not found

Found by a model testing types and definitions.

## How it showed
**Promise:** docs/search.md lists the differences, and says letters are "as under the locale `C.UTF-8`". **Needs:** plain use.
**Shows:** a search for `счет` (invoice) finds a document with `счёт` in PostgreSQL, and not here. `платёж` and `отчёт` are stored differently too. `to_tsvector` drops `١٢٣` and `１２３` altogether (2 of 2). Of about 30,000 words of each language, 209 differ in Russian, 23 in French (`aiguë`) and 13 in Finnish. 640 digits and 770 combining marks are parsed differently. Vectors that are imported from PostgreSQL would not match queries for those words. **Control:** the same words without those characters.

## Cause
crates/value/src/text_search/config.rs, `lexeme`, uses `rust-stemmers`, whose rules seem to be an older Snowball's. `is_letter` in crates/value/src/text_search/tokens.rs leaves out other scripts' digits, and has a short list of marks. A mend changes stored vectors and indexes.

## Fix
Finnish, French and Russian use the stemmers of Snowball 2.2, from `tantivy-stemmers`. The other languages keep their library, so that their stored lexemes cannot change. Other scripts' digits are letters, and every combining mark continues a word.

This changes what is stored for those words. A new writer rebuilds the indexes on `to_tsvector` that differ, which costs it a read of each such index. A stored vector cannot be migrated, as its text may be gone, so the changelog says how to compute it again.

## Test
The end of `crates/sql/tests/scripts/text_search.sql`.
