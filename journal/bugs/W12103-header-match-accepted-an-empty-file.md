# W12103: `HEADER MATCH` accepted an empty file

Found by a model that used the product as an application would.

## How it showed
A transaction deleted a bank statement and loaded its replacement from a download that was empty. It committed, where PostgreSQL fails the `COPY`.

## Cause
The header was tested when line 1 was met, and nothing noticed that there was none.

## Fix
A `COPY` with `HEADER MATCH` that ends before line 1 gets `22P04`.

## Test
`crates/sql/tests/scripts/copy.sql`.
The newest test was not run on the old code. The finder's script failed there, and passes now.
