# K213: an insert through a view skipped a domain's default

An earlier model noted it, and a model that tried the admitted bugs of 0.3.0 showed it on the real programs.

## How it showed
A column's domain had the default 1, and its table the default 2. An insert through a view stored 2, and PostgreSQL stores 1.

## Cause
A view's column had a say only if it had a default of its own.

## Fix
It also has one if its domain has a default.

## Test
`crates/sql/tests/schedules/lasting_meanings.txt`, which PostgreSQL plays too.
