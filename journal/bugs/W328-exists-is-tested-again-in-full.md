# W328: after a wait, `EXISTS` is tested again in full, where PostgreSQL does not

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

### An attempt at a narrow refusal
A trial build failed an `UPDATE` or `DELETE` with `40001` only if a column that a subquery of its condition reads had changed since the snapshot. That ended
each difference that it was tried on, but it also refused an ordinary debit. Four clients each sent this a hundred times, with one row in `lim`:

```sql
UPDATE acc SET balance = balance - 10 WHERE id = 1 AND EXISTS (SELECT FROM lim WHERE lim.id = acc.id AND acc.balance - 10 >= floor);
```

PostgreSQL made all 400 debits, and so does Ledgerline. The trial build refused 134, at a level where clients seldom retry. It was dropped.

Two narrower rules were considered and not built:

- **Refuse an `EXISTS` only if some row matched the old version and not the new,** while another still matches. That spares the debit above, but needs a second
  subquery over both versions of the row, in writes, `MERGE` and locking queries, and a copy of PostgreSQL's rules for making joins. Nor is there one answer to
  copy: with floors of 0 and 90, and a balance that fell from 100 to 90, PostgreSQL made the debit or skipped it according to the order in which the floors had been inserted.
- **Refuse a `NOT EXISTS` only if it has become false.** There PostgreSQL does always differ if it has made a join: with the debit's condition turned round, it
  took the balance below the floor. Ledgerline leaves the row, and a retry after `40001` would only leave it too.

## Cost
None.

## Test
The last schedule of `crates/server/tests/schedules/locked_joins.txt` has both answers.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
