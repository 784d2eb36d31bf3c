# W1403: three forms of DDL got a tenant's function run as a superuser

Found by a model reviewing the mends of partitions.

## How it showed
A tenant's function reported the superuser as its role.

## Cause
`ALTER COLUMN … TYPE` tested checks as the partition's owner. A bound that was no bare literal met the key's domain as
the caller. `ALTER TABLE ONLY … DROP DEFAULT` left the tenant's default in the partitions, as their own.

## Fix
The first two take the role of the rules' authors, and only a bound's own calls run as the caller. The third needs the
ownership of the partitions, as detaching does.

## Test
`crates/sql/tests/schedules/ledgerline_only/authors_of_rules.txt`.
