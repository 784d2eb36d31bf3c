# W462: an earlier build's index that reaches a `NULLIF` indirectly no longer matched its rows

## How it showed
An earlier build made unique indexes on `IMMUTABLE` functions that left `nullif(d, at)`, of a date and a timestamp, to `EXECUTE` or to a function that is not immutable.
After the upgrade each admitted a duplicate. So did one whose function caught W461's refusal with `EXCEPTION WHEN OTHERS`.

## Cause
W380 gave that `NULLIF` PostgreSQL's type, so the functions give other keys. W461 refused it only in an immutable function's own statements.

## Fix
An index can only call immutable functions, so the `NULLIF` is refused with `0A000` wherever it is bound while one is running. That state is part of the scope
by which compiled SQL is cached, so a plan that was made outside such a call is not used inside one. No handler inside the call catches the refusal; its caller's may.

## Cost
Writes to a table with such an index fail until the cast is added, and so does an immutable function of that form that no index uses.
A function that is called both from immutable functions and from elsewhere is compiled twice.
A check that calls a function that is not immutable gets PostgreSQL's meaning from now on. Such a check never promised anything about the rows that are there.

## Test
`an_index_that_reaches_such_a_nullif_indirectly_admits_no_duplicate` in `crates/server/tests/server/earlier_builds.rs`.
