# W741: a filter on a stable output did not narrow a subquery's locks

## How it showed
`SELECT * FROM (SELECT id, twice(n) m FROM jobs FOR UPDATE NOWAIT) j WHERE m > 25` failed with `55P03` for a row that the filter leaves out, if `twice` is a user's stable function.
Above `READ COMMITTED` it failed with `40001`. PostgreSQL 15 tests the filter first, and locks only the rows that pass. A sort made no difference, and a filter on a plain column was right.
Since the fix of W556, the same held for any computed sort key beside a volatile one. That fix also let a filter on a volatile key take rows from the other volatile outputs, so their calls were lost.

## Cause
The planner keeps a filter above a costly output, so as not to compute that twice, and the outputs are computed above the lock. It also kept every filter on a computed key above the lock.

## Fix
A filter now passes the lock unless it reads something volatile, and one on a volatile key waits for the other volatile outputs.

## Cost
The stable function is called once more for each row that passes, as in PostgreSQL.

## What remains
A filter that has a subquery still stays above such an output. Letting it pass was built and undone: PostgreSQL joins most of those after the lock, and of 1,200 generated schedules
about five then locked fewer rows than it does. The same already happens to such a filter on a plain column, where no value is wrong. Which of the two PostgreSQL does depends on its plan.

## Test
The schedule "a filter on a stable output …" in `crates/server/tests/schedules/queues.txt` and `a_filter_on_a_locked_querys_volatile_key_takes_no_row_from_another_call`
in `crates/server/tests/server/volatile_calls.rs` show the fix. There, `a_filter_with_a_subquery_keeps_a_lock_off_other_rows` is expected to fail.

## Since then
PostgreSQL's manual allows Ledgerline's answer, so what was open is now [a documented difference](../writing-calls.md#the-other-differences), and its tests assert that answer.
