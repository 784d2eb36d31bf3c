# N147: text search was not compared on an emoji

Found by a model reading the project's records.

## How it showed
The generated expressions failed on `to_tsvector` of an emoji, and were changed to send a letter in its place.

## Cause
The reference ran in the locale C, which takes an emoji for a letter. [Our text search](../../docs/develop/search.md) follows `C.UTF-8`.

## Fix
Those statements are sent unchanged, and compared with a PostgreSQL database whose `LC_CTYPE` is `C.UTF-8`. The whole reference cannot have that locale, since
the rest of our SQL follows C. The product needed no change.

## Tests
`expressions_give_what_postgresql_gives`, and `letters_symbols_and_emoji_are_split_and_folded_as_in_a_unicode_locale`, which draws 1,000 texts of emoji, symbols and letters of both cases.
