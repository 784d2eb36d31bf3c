# W6401: a comment on a table's row type gets 42809

Found by a model checking the documents against the product.

## How it showed
`COMMENT ON TYPE` of a table's or a view's row type, or of `int4`, fails with `42809`, "is not an enum or a domain". PostgreSQL takes the first.
What is not supported should get `0A000`.

## Cause
`enum_or_domain` in `sql/src/ddl/target.rs` gives that error for every type that is no object of its own in the catalog.

## Fix
`COMMENT ON TYPE` refuses such a type with `0A000`. Storing its comment would change the catalog's format.

## Test
`a-comment-on-a-relations-row-type-is-not-supported` in `crates/sql/tests/schedules/refusals.txt`.
