# Q3: a volatile subquery or function was run again for each row that it was joined to

## How it showed

In `entry JOIN (SELECT id, gen_random_uuid() FROM account) m`, two accounts got six ids. A function in a
correlated subquery's `FROM` that took no outer value ran, with its writes, once for each outer row. `IN
(SELECT nextval(…))` ran once for each branch of a `UNION ALL`.

## Cause

A join could look rows up in any side, which runs that side again. A function's rows were not kept between
scans. An index look-up made a copy of an `IN` subquery with an id, and so an answer, of its own.

## Fix

A side that computes volatile columns is read once, unless it is lateral. A volatile function in `FROM` with
no outer argument is stored like a `WITH` query. The look-up's copy of a volatile `IN` subquery reads the same
set as the filter does.

## Cost

A join to a subquery with a volatile column reads all of that subquery, as PostgreSQL does.

## Test

In `crates/server/tests/schedules/planning.txt`, which PostgreSQL plays too: the first three schedules.
