# W1103: ALTER TYPE … ADD VALUE stops all writers of the enum's tables behind one open transaction

Found by a model testing isolation and locks.

## How it showed
**Promise:** P126; sql-differences § DDL, "Waits". No page mentions this lock. **Needs:** plain use.
**Shows:** a batch has inserted a payment and stays open. A label is added. Another insert waits until its `lock_timeout`. PostgreSQL locks no table. Deletes of the tables' parents wait too. `ADD ATTRIBUTE` also stops readers (once). **Control:** another enum.

## Cause
`alter` in `crates/sql/src/ddl/types/enums.rs` queues for `Exclusive` on each table that stores the type. That is deliberate: it keeps an old plan from meeting a new label, as in W1102.

## Fix
`ADD VALUE`, `RENAME VALUE` and changes to a composite type outwait older transactions before they ask for their tables, as a concurrent detach does (G2). They still hold those until they commit.

Locking nothing was tried, with a list of added labels that all versions of an enum shared. An old plan could then read a new label, but neither stream it (W5000) nor find it by name (W5001). That was undone.

## Test
`crates/sql/tests/schedules/online_changes.txt`.
