# K220: `DateStyle = 'default'` kept the order

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
After `SET DateStyle = 'ISO, DMY'` and `SET DateStyle = 'default'`, `'01/02/2020'` was still the first of February.

## Cause
The word was skipped, as `ISO` is.

## Fix
It returns to the order that the session began with, unless the value names one.
The same record said that `AND CHAIN` keeps a failed block's modes. That is what PostgreSQL's manual describes, so it stays.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
