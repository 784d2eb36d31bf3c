# T8: stable functions in one expression read different snapshots

## How it showed

At READ COMMITTED, `RETURN balance(1) + balance(2)` in a volatile routine now and then showed half a transfer.
`debit() + balance(1)` saw the debit, where PostgreSQL does not. The arguments of `CALL` and `EXECUTE` did the
same. A trigger function that was declared `STABLE` saw its own statement's rows, and could write.

## Cause

An expression that needs no plan was evaluated with no snapshot, so each stable call in it took a new one. Triggers
were fired without looking at their functions' volatility.

## Fix

A `Scalar` that calls a stable or immutable routine takes one snapshot before it is evaluated, and the arguments of
a `CALL` or an `EXECUTE` share one. A trigger's function is pinned as any other is, to the snapshot of the
statement that fires it. A deferred trigger, and one of `TRUNCATE`, takes one snapshot for each call.

The arguments of a cursor are one query, and the stable defaults and checks of a `COPY` read one snapshot. So does
a rewrite's `USING` or default, which could convert half a table at one rate and half at another. An
expression that holds a snapshot counts as an open statement, or rows that one of its functions loaded and spilled
would show in it.

In `a[f()] := g()` the subscript was evaluated apart from the value, so a stable `g` saw what `f` had written. If several
parts of an assignment have a call or a query, they are now compiled as one row constructor.

## Cost

A trigger function that is declared `STABLE` and writes now fails with 0A000, as in PostgreSQL. So does `a[f()] := g()`
if either call returns an empty set, where PostgreSQL sets all of `a` to null (`assigning_an_empty_set…` in `bad_input.rs`).

## Test

`crates/server/tests/scripts/stable_snapshots.sql`, whose answers are PostgreSQL's, and
`a_stable_function_does_not_see_what_its_expression_loads` in `crates/server/tests/server/spills.rs`.
