# X108: making tables that use a domain takes time in the square of their number

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: a catalog holds "about 100,000 tables". **Needs:** plain use, such as a restore or a schema for each tenant.
**Shows:** of 2,400 tables with one domain column, the first take 2 to 3 ms each and the last 15 to 20 (3 of 3; on a busier machine, 6 and 17). At that slope, 100,000 would take about eight hours.
**Control:** with `int`, the first and the last both take 2 to 3 ms.

## Cause
`needs_linking` in `crates/catalog/src/load.rs` is true for any object that mentions a user's type, so enums and row types too. `link_types` in `types.rs` then clones every such object.

## Fix
Only the changed objects are linked, and, if one of them redefines a type, the objects that use that type, directly or not.

## Test
`linking_reaches_all_users_of_a_changed_type_and_copies_nothing_else`, in `crates/catalog/src/types.rs`.
