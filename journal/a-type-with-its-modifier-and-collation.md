# A type, its modifier and its collation are one value

**Decision.** A column or a field is made from one `FullType`, and gives one back. The stored structs keep their three fields.

## The problem
Collations came late, as a third field beside a type and its modifier, and as two flags on a record's field. Wherever older code copied or compared the first two,
it dropped the third in silence. Five bugs in one release had that cause.

## Options
| Option | Outcome |
|---|---|
| Put the collation into `Type` | Every test of a type, such as `ty == Type::Text`, would have to ignore it. Rejected |
| Replace the three fields of `Column`, `Field` and `Expr` by one | It changes the catalog's stored form, which 0.3.0 must read during an upgrade, and an `Expr` has no room. Rejected |
| **Make the constructors take one value** | Chosen. `Column::new` and `Field::of` take a `FullType`, and `Field` has a collation in place of its flags. The compiler listed each place that makes a column |

`Field::new` still takes a bare type, for the fixed columns of built-in functions. Nothing stops a caller from using it for a copy, or from comparing two of the three fields,
so the comparisons were found by searching. That turned up four more that ignored the collation: between a recursive query's terms, in the test of whether a row type must be linked again,
in that of whether a polymorphic function's instance is current, and in that of a type which changes while a new table is filled.

The guard is a generated comparison with PostgreSQL, which passes a text through up to three of sixteen carriers before it orders or folds it.
It showed that a cast with a modifier hid a `COLLATE` from a later cast to a domain.
