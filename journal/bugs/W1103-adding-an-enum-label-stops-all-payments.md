# W1103: ALTER TYPE … ADD VALUE stops all writers of the enum's tables behind one open transaction

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126; sql-differences § DDL, "Waits". No page mentions this lock. **Needs:** plain use.
**Shows:** a batch has inserted a payment and stays open. A label is added. Another insert waits until its `lock_timeout`. PostgreSQL locks no table. Deletes of the tables' parents wait too. `ADD ATTRIBUTE` also stops readers (once). **Control:** another enum.

## Cause
`alter` in `crates/sql/src/ddl/enums.rs` queues for `Exclusive` on each table that stores the type. That is deliberate: it keeps an old plan from meeting a new label, as in W1102.

## Fix
`ADD VALUE` locks no table. All versions of an enum on a node share a list of the labels added to it (`AddedLabels`), so an old plan reads a new label. That also ends W1102's `40001`.

`RENAME VALUE` and changes to a composite type still need their tables. They outwait older transactions first, as a concurrent detach does (G2).

## Test
`crates/sql/tests/schedules/newer_labels.txt` and `online_changes.txt`.
