# U14: a limit of ours was reported as one of PostgreSQL's

## How it showed
A row with an indexed value and a primary key of 1,600 bytes each failed with `54000`. PostgreSQL stores it.

## Cause
An entry of an index that is not unique ends with the primary key, so the two must fit together.

## Fix
The row is still refused, but with `0A000` and a message that says why, as other things that only PostgreSQL supports
are.

## Test
The schedule `refusals/an indexed value and a primary key that fit only apart`.
