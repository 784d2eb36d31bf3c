# W701: a lateral call came before its guard

## How it showed
`SELECT … FROM due, pay(due.id) WHERE NOT EXISTS (SELECT FROM paid WHERE paid.id = due.id)` paid the rows that had been paid already, and returned only the others.
So did a volatile guard, such as `pg_try_advisory_xact_lock(due.id)`. PostgreSQL 15 paid only the rows that passed.

## Cause
The binder made the anti-join over the whole of `FROM`, and the planner leaves a volatile condition where it was written. Both came after the call.

## Fix
If `FROM` has a lateral item that calls a user's volatile function, the binder applies the terms that read only the items before it to those items.
PostgreSQL always does that for a condition on one table. For `EXISTS` it goes by cost, and for some tables it calls first; Ledgerline now always tests first.

The first form of this fix put one filter over all the items before the call. If those were not joined to each other, as in `FROM a, b, pay(a.id)`, the planner
had to pair all their rows: it paid once for each pair, and a join of 10,000 rows went from 0.1 s to more than 8 s. Such items now get their terms one by one.

A review found three more queries that had been right before the fix:
- A filter over the call and a table after it hid them from the planner. `FROM bill, pay(bill.id), receipt, customer` with a guard paid all 1,000 bills,
  where one customer's two were asked for. A join that has the call now stays open, unless a guard reads a lateral item that a later call follows.
- Two tables that share only a tenant, and that a later table links, were paired first. That was quadratic, and a volatile guard ran for each pair.
- The `WHERE` went ahead of an inner join's `ON`, so a division that the `ON` guarded failed. The terms of the `ON` now move with it, and stay first,
  unless they are volatile or have a subquery.

A later review found that `FROM t, f(t.id) r, u WHERE u.id = r AND NOT EXISTS (…)` called `f` for each pair of `t` and `u`: 150 times where PostgreSQL and the old code
call it 3 times. An `EXISTS` without a unique key raises the estimate of `t`, so `u` was joined first. If a table is found only by a lateral item's result, a term with a subquery
now stays where it was before this fix. So it is tested after the call again, and the rows that it leaves out are still paid in that shape.

An attempt to give every join's terms to its items one by one was undone: an `EXISTS` then failed for rows that the join drops.

## What it costs
Where PostgreSQL calls first, the old order happened to agree with it, and now the rows that an `EXISTS` leaves out are not paid. An error in the `EXISTS` can
also be raised for a row that a later join would have dropped. The fix stays, since the old bug was worse: it paid again the very rows that the guard was written
to leave out, and PostgreSQL's own order changes with its statistics. An `EXISTS` that reads two items which no equality joins is still tested after the call.
A guard on a table that only a range joins, as in `due.id > mark.id`, can be tested for all its rows, without the index. The call is still made only for the joined rows.
The estimates that a guard changes can also change the order of the joins. The call is made for each pair if a table of many rows is written after it and is joined to nothing,
or is found by its result while the `EXISTS` is in the call's own `ON`. A volatile guard can be tested for all the rows of its table if that is joined by `IN` or `OR`, or by an
equality with a table that is written after the call and has no condition. The old code agreed with PostgreSQL in these. They were left, as the old plan pays the rows that the guard leaves out.
A table that is found by the result also repeats the call if a further table, written after the call, is joined to the call's input, since the `EXISTS` then still moves.
`FROM t, pay(t.id) p, receipt, payee` with `payee.id = t.id` makes 150 calls where PostgreSQL and the old code make 3. With `payee` joined before the call, it makes 3. Nothing was built for it.
The `EXISTS` is left after the call even where it has a unique key. There the first fix agreed with PostgreSQL, and now the rows that it leaves out are paid again, as in the old code,
or raise an error in the call's arguments. That was kept because such a row is paid once too often, where moving the `EXISTS` can pay every row once for each row of another table.
An error can be lost as well. Two of some 19,000 generated queries had a division by zero in one condition, and another condition that drops every row. They now give no rows,
where PostgreSQL and the old code divide first and fail with `22012`. SQL promises no order of conditions, so no fix was tried.
These differences are listed under W705.

## Test
`crates/server/tests/scripts/guarded_lateral_calls.sql`, whose expected output is PostgreSQL's. It fails without the fix.
`a_table_that_is_found_by_the_result_does_not_repeat_the_call` in `crates/server/tests/server/writing_calls.rs` fails if the `EXISTS` always moves.
`an_exists_guards_a_call_whose_result_finds_a_table` and `an_unrelated_table_does_not_repeat_a_guarded_call` there are expected to fail.
So are `an_exists_in_its_own_on_does_not_repeat_a_call_whose_result_finds_a_table` and the four tests whose names end in `limits_a_volatile_guard`,
as well as `an_exists_on_a_unique_key_guards_a_call_whose_result_finds_a_table` and `a_later_join_to_the_input_does_not_repeat_a_call_whose_result_finds_a_table`.

## Since then
One rule now covers [every function that writes](../writing-calls.md), and the tests named here were replaced. How often a sequence is drawn from is a documented difference.
