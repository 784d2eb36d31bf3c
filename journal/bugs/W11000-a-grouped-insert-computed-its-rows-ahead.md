# W11000: a grouped `INSERT … SELECT` stored balances that missed its own earlier rows

Found in 0.3.0 by a model that tested grouped calls.

## How it showed
A routine posted legs with `INSERT … SELECT previous_balance(…) + amount FROM unnest(…)`. Grouped, each leg started from zero. It was right with 64 clients and wrong with 700, or with one that pipelined.

## Cause
The machine computes all of a source's rows and then writes them. The ordinary operators give one row at a time if the query calls a function. The compiler knew of one kind of read, with the statement's
snapshot, for which the order makes no difference. A volatile function takes a new snapshot for each of its statements, and so can tell.

## Fix
`Compiler::ahead_of_writes` marks every query that the machine runs ahead: the source of an `INSERT`, an `UPDATE` or a `DELETE`, and a loop's query. Within it no volatile function may read a table, even through a
stable one, and nothing may call `clock_timestamp()`. Such a statement takes the ordinary path.

We did not teach the machine the ordinary order. That would be a second copy of the rules for when an operator may run ahead, and of PL/pgSQL's prefetching.

## Test
`whatever_a_group_lets_in_is_equal_in_every_place_and_under_any_settings`, in `crates/sql/src/group/tests/crossings.rs`. [The decision](../groups-equal-by-construction.md#bugs-that-were-put-back) says what it caught when the bug was put back.
