# A domain's check was validated as the caller

## How it showed
Found by a model testing rights. A tenant's check ran as the superuser who validated it.

## Cause
Only a table's `VALIDATE CONSTRAINT` changed roles.

## Fix
It runs as the domain's owner, restricted. The tables' owners would be wrong, since they did not write the check.

## Test
`crates/sql/tests/schedules/ledgerline_only/owners_of_rules.txt`.
