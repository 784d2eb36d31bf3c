# X107: `CREATE TABLE` copies all of an enum's labels for each column, outside the budget

Found by a model testing limits and large inputs.

## How it showed
**Promise:** `docs/sql-limits.md`: "what open transactions have added to the catalog" is charged, and an enum may have 65,536 labels. **Needs:** a hostile user who may create a table.
**Shows:** 1,500 columns of an enum of 30,000 labels. With a timeout of 1 s, the writer has grown by 2 GB after 1 to 3 s (2 of 2).
Under a slot, a one-row `INSERT` into 100 columns of an enum of 60,000 labels took 4.6 s and 1,978 MB, which by reading is X101's description being built.
**Control:** with columns of `text` it takes 4 MB.

## Cause
`EnumType::to_type` in `crates/catalog/src/types.rs` makes new labels at each `type_by_oid`. Only `link_types` shares them, afterwards, and DDL is not metered.

## Fix
A catalog makes the type of an enum, a domain or a relation once, when it is first asked for, and forgets it when the object is replaced. The script's statement now takes 2 MB.

## Test
`small_budget::all_mentions_of_an_enum_share_its_labels`.
