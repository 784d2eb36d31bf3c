# W4803: a mark after a hyphen hides the next word

Found by a model testing the mends of SQL and drivers.

## How it showed
With U+FE0F after its hyphen, "paid-invoice" does not match `invoice`. PostgreSQL drops such a mark. It came with the fix of S38.

## Cause
The loop over hyphens in `value/src/text_search/tokens.rs` lets a part begin with a mark, and `is_letter` now takes every mark.

## Fix
No part of a hyphenated word begins with a mark.

## Test
The last line of `crates/sql/tests/scripts/text_search.sql`.
