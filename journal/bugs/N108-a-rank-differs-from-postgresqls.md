# N108: Text search differs from PostgreSQL in ways that the manual omits

Found by a model reading the project's records.

## How it showed
Text search differs from PostgreSQL in ways that the manual omits. Two of 55,800 generated statements gave other headlines, and `ts_rank` can differ for a query of seven operands with both `a` and `a:*`.
Recorded: `journal/gin.md`.

## Cause
A headline whose cover is too long, and has no good end, was cut just after `MinWords` words. PostgreSQL cuts just before the next word, and so keeps a blank or a hyphen.

## Fix
`excerpt_around` cuts there too.

The rank stays, as it is a difference that PostgreSQL's manual allows, and `docs/search.md` lists it. PostgreSQL sorts a query's operands by their text and keeps one of each. Which of `a` and
`a:*` that is depends on its quicksort, which is stable only below seven items. Its manual (12.3.3) gives no formula for a rank.

## Test
The end of `crates/sql/tests/scripts/text_search.sql`, for the headlines.
