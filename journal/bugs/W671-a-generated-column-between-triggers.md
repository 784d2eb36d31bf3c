# W671: a `BEFORE INSERT` trigger did not see what an earlier one put in a generated column

## How it showed
One `BEFORE INSERT` trigger assigned to a generated column of `NEW`, and the next copied that to another column. PostgreSQL 15 stored the assigned value there, and Ledgerline a null.

## Cause
Ledgerline cleared the generated columns for every `BEFORE` trigger. PostgreSQL does so only on an update, where they would hold the old row's values.

## Fix
They are no longer cleared on an insert, where they begin as null. The stored value is still computed after the last trigger.

## Cost
None.

## Test
`crates/server/tests/scripts/generated_in_triggers.sql` fails without the fix. Its expected output is PostgreSQL's.
