# W5400: a new label stops payments behind a staging table

Found by a model retesting the mends of enums and failover.

## How it showed
**Promise:** sql-differences: nobody waits behind a waiting `ADD VALUE`. **Needs:** plain use.
**Shows:** an open batch has made a temporary table with an enum column. `ADD VALUE` waits for it, and every writer of the enum's other tables waits too. The batch gets `40P01` when it writes to one of those. In PostgreSQL nobody waits. **Control:** the column is `text`.
The first fix of W1103 ended this, and the fix of W5000 brought it back.

## Cause
`alter` in `crates/sql/src/ddl/types/enums.rs` took the tables with `lock_when_free`. Then `cx.save` waited for the claim on the type, with the tables in hand.

## Fix
The claims that saving the type will need are gathered together with the tables, so the statement waits for the batch with nothing in hand.
A change to a row type already took its own claim first.

## Test
`a-new-label-holds-up-nobody-behind-a-staging-table` in `crates/sql/tests/schedules/online_changes.txt`.
