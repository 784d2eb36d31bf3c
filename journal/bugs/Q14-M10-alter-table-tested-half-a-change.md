# Q14, M10, M13, U17 and W72: `ALTER TABLE` tested half of a change

## How it showed
- Changing the types of two columns of one check or foreign key failed with `23514`, `42883`, `42804` or `23503` (Q14, M10).
- `ADD FOREIGN KEY …, ADD PRIMARY KEY …` failed with `42830` (M10).
- No type could be changed under a check that passes the whole row to a function (M13).
- A key's column could not be rewritten while the key's other table had deferred checks: `55006` (U17).
- An owner who may not call a check's function got `42501` for changing any other column (W72).

## Cause
Each change of type rewrote the table, and bound and tested everything, before the next began. Constraints were added in the order written.
A function's parameter has the table's saved type, so a check could not pass it a row of the new one. Deferred checks were taken to hold values of the
old type. And expressions that were only examined were bound with the current role's right to call them.

## Fix
`sql/src/ddl/table/retype.rs` changes all of a statement's columns at once, with one rewrite. Each `USING` so reads the old row, as in PostgreSQL.
Checks on the whole row are set aside until the table is saved, and are then bound and tested. Keys are added before checks and foreign keys,
those of new columns included. A table with deferred checks of its own cannot be altered at all, so any that remain hold values of the other
table's types, and that refusal is gone. Examining an expression needs no `EXECUTE`.

U17's reproducer makes the parent `numeric` under an `integer` child. It now gets `0A000`, as any such foreign key does.

`ADD PRIMARY KEY` rewrites the table, so it is refused while a failed concurrent build has left an invalid unique index
([W102](W102-primary-key-under-a-failed-index.md)).

## Cost
None. A statement that changes several types rewrites its table once.

## Test
`crates/server/tests/scripts/altering_tables.sql`.
