# W328: after a wait, `EXISTS` is tested again in full, where PostgreSQL does not (not mended)

## How it showed
In generated schedules, `DELETE FROM t WHERE NOT EXISTS (SELECT FROM s WHERE s.k = t.k)` waited for a row whose `k` then became one that `s`
has. Ledgerline left the row, and PostgreSQL deleted it. With `EXISTS`, and a `k` that changed from one match to another, Ledgerline
changed the row and PostgreSQL skipped it.

## Cause
Ledgerline tests the condition again on the row's new version, as PostgreSQL's manual describes. So does PostgreSQL, unless its planner has made a
join of the subquery. Then it keeps the one row of `s` that had matched, or none.

## Fix
None. To give PostgreSQL's answer would be to delete rows that do not meet the statement's condition. To fail with `40001` would refuse a common
statement whose answer is right. `docs/sql.md` lists the difference.

Some 9,000 generated statements with `EXISTS`, `IN`, `ANY` and their negations, each made to wait for a changed row, were compared with PostgreSQL.
It was given each condition as `(…) IS TRUE`, of which its planner makes no join, so that it does what its manual says. No answer differed.
Writing the condition in that way makes the two agree.

## Cost
None.

## Test
The last schedule of `crates/server/tests/schedules/locked_joins.txt` has both answers.
