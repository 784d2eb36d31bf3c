# Y5: an insert through a view fails on a serial or identity column, unless the role may use the table's schema

Found by a model testing rights.

## How it showed
**Promise:** the first promise; a view's "tables are read as its owner"; views and defaults "keep the meaning that they had". **Needs:** plain use.
**Shows:** tables lie in a closed schema, and `app` has rights on views of them and on the sequences. Its inserts get `42501`, "permission denied for schema". So does reading a view or a policy with a `regclass` literal. PostgreSQL allows all. 3 of 3. Views with `regtype`, `regproc` and `regprocedure` literals fail alike. **Control:** `USAGE` on the schema.

## Cause
definitions are stored as text (crates/sql/src/ddl/definition/stored_sql.rs). The name inside such a literal, as in `nextval('closed.a_id_seq')`, is evidently looked up again with the current role's rights. Other names in stored text are not.

## Fix
A `reg` literal in stored SQL is read without the test of `USAGE`, like every other name there. Its author was tested when it was stored.

## Test
`crates/sql/tests/scripts/accepted_definitions.sql`.
