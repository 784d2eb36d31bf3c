# C105: asyncpg cannot pass an array of a domain, and a binary `COPY` with enums in arrays or rows does not load into another database

Found by a model testing clients and drivers.

## How it showed
**Promise:** P126, P172. **Needs:** plain use.
**Shows:** asyncpg's `fetchval('SELECT $1::cents[]::text', [1, 2])`, for a domain over `bigint`. And `COPY … (FORMAT binary)` out of one database and into the same table of another, with a `currency[]` or a `(bigint, currency)` column. Expected: PostgreSQL 15 takes all three. Got: `42804`, 3 of 3 for each. sqlx 0.8.6 likewise cannot pass a row with a domain field. **Control:** text.

## Cause
`take_oid` in `crates/value/src/wire/binary.rs` demands the exact OID. PostgreSQL compares the two only if both are built in. asyncpg sends the domain's base type.

## Fix
Only two built-in types are compared, as in PostgreSQL.

## Test
`a_binary_array_must_name_its_type_only_among_built_in_ones` in `crates/server/tests/server/driver_habits.rs`.
