# Q1: a view over two tables of one name compared a table with itself

## How it showed
With `live.payment` and `archive.payment`, a view with the condition `archive.payment.id = live.payment.id` gave other
rows than its own query did. "Not yet archived" was empty, and a reconciliation found no mismatch. Apart from views,
`payment.amount` silently meant the first of two such tables, where PostgreSQL says that it is ambiguous.

## Cause
A view's column references lose their schemas when it is stored, so that a table can move. Both sides became
`payment.id`, and the binder took the first table of that name.

## Fix
The binder reports an ambiguous qualifier with `42P09`. For SQL that will be stored, it also records which mention of a
relation each qualified reference meant (`sql/src/bind/choices.rs`). A relation that its name alone does not tell from
something else gets an alias, such as `payment_1`, and so do the references to it (`sql/src/ddl/definition/pin.rs`).

Behind that stands a guard for all stored SQL. The text is bound again as its readers will bind it, and the statement is
refused with `0A000` unless every relation, column and call means what it meant. A view that was made earlier keeps its
text. If that is ambiguous it now fails with `42P09`, but one that names the other table in a subquery stays wrong, and
must be made again.

## Cost
Each definition is bound twice when it is stored.

## Test
The first part of `crates/server/tests/scripts/stored_meaning.sql`, whose answers are PostgreSQL's.
