# W6401: a comment on a table's row type gets 42809

Found by a model checking the documents against the product.

## How it showed
`COMMENT ON TYPE` of a table's or a view's row type, or of `int4`, fails with `42809`, "is not an enum or a domain". PostgreSQL takes the first.
What is not supported should get `0A000`.

## Cause
`enum_or_domain` in `sql/src/ddl/target.rs` gives that error for every type that is no object of its own in the catalog.

## Fix
None yet. Comment on the table.

## Test
`checks/known-bugs/W6401-a-comment-on-a-tables-row-type-gets-42809.py`, which is expected to fail.
