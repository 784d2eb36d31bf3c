# W318: a trigger that kept the child's old key left an orphan

## How it showed
A child's `BEFORE UPDATE` trigger put the old key back during `ON UPDATE CASCADE` or `SET NULL`, and the orphan was committed. PostgreSQL fails
with `23503` if the same transaction wrote the child, and otherwise leaves the orphan too.

## Cause
The child's key seemed unchanged, and so was not checked, as in W313.

## Fix
If the child has such a trigger, the action is followed by the search for children of the old key, whoever wrote them.
A `BEFORE DELETE` trigger that skips a cascaded deletion still leaves its row, as it always does in PostgreSQL, since applications that only mark
rows as deleted may rely on that.

## Cost
One more lookup for each such parent. A statement or a commit fails where PostgreSQL would leave an orphan. W400 says when.

## Test
The schedule "a trigger that puts the old key back…" in `crates/server/tests/schedules/migrations.txt`.
