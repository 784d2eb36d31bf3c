# Y23: two errors quote rows that a policy hides

Found by a model testing rights.

## How it showed
**Promise:** docs/security.md, "Errors' details … leave hidden rows out". **Needs:** plain use.
**Shows:** a tenant deletes a parent, `ON DELETE SET NULL` fails on another tenant's child, and the detail has that whole row. PostgreSQL 15 does this too. A failed unique index quotes a key that `FORCE` hides from the owner, where PostgreSQL says only "Duplicate keys exist". 3 of 3. **Control:** `RESTRICT`, and an index that is not unique.

## Cause
in crates/sql/src/exec/modify/violation.rs, `may_read` asks about `cx.path.role`, which in a key's action is the child's owner. `not_unique` does not ask at all.

## Fix
Inside a key's action, however many cascades deep, an error quotes only what the role that changed the first parent may read too.
A failed unique index asks as the other errors do.

## Test
`row_security::a_keys_action_quotes_no_row_that_its_caller_cannot_read`, and `crates/sql/tests/scripts/hidden_rows.sql`.
