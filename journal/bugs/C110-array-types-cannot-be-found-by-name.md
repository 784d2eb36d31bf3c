# C110: the array of a user's type cannot be found by the name that `pg_type` gives it, so pgx's `LoadType("_currency")` fails

Found by a model testing clients and drivers.

## How it showed
**Promise:** P126, P172. **Needs:** plain use.
**Shows:** `pg_type` lists `_currency`. Expected: `to_regtype('_currency')` is `currency[]`. Got: null, and `42704` from a cast to `regtype` or a column of that type. 3 of 3. It is the same for domains and row types, and was seen with pgx 5.5.5's `LoadType` and 5.14.1's `LoadTypes`. After `CREATE TYPE _cur` beside `cur`, `pg_type` has two types named `_cur`. **Control:** `currency[]`.

## Cause
`find_type` in `crates/catalog/src/types.rs`. Only `Type::from_name`, for built-in types, knows the underscore.

## Fix
`Catalog::type_name` gives an array as many underscores as leave it no namesake, and both `pg_type` and the look-up use it. Stored SQL keeps the type as `name[]`.
The name is computed, so it returns to one underscore when the namesake is dropped, where PostgreSQL's stays.

## Test
`crates/sql/tests/scripts/described_objects.sql`.
