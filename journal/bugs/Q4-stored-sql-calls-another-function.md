# Q4, X11, Q8 and Q18: stored SQL came to call another function, or could not be read back

## How it showed
- With the common overload `round(float8, int)`, a view that also called the built-in `round(numeric, int)` sent both calls
  to the overload. An amount lost its last digits, and a generated column stored 2 for 101 (Q4, X11).
- After a closer overload had been added, a dump and a restore made a view and a generated column call that one, and 20.00
  became 0.2000 (Q8).
- A default of `label('account')`, whose parameter is a `regclass`, failed once the table had been renamed (Q18d).
- A check with `jsonb_populate_record` was dumped with a third argument that only the binder knows (Q18b).
- The rows of a table without columns were not restored (Q18c). Q18a is [with X2](X2-view-carries-sql-into-a-dump.md).

## Cause
Stored text was rewritten by spelling. Every call of a name got the schema of the first user's function of that name that the
text used anywhere, no cast said which overload was meant, and a string counted as a relation's name only under `nextval` or
a written cast. The last two findings had small causes of their own: the printer wrote every argument of the bound call, and
`COPY` took an empty line for one empty field.

## Fix
The binder records what it chose at each location (`sql/src/bind/choices.rs`), and `sql/src/ddl/definition/pin.rs` writes that into the
tree before it becomes text. A call of a user's function gets that function's schema, and each argument that was converted
gets its cast, as in PostgreSQL's own definitions. A string that was read as a relation gets `::regclass`. Local times are
respelled by location too, which ends the refusal of one spelling that is a time in one place and a string in another.

A cast that is added in this way needs no right to its type's schema.

The result is bound again, and refused with `0A000` unless it means the same. `ALTER COLUMN … TYPE` now writes its casts into
a check under the stored path, and not the session's. It also binds the table's checks and indexes again under the stored path:
with the session's, a later overload could fail the statement, or give an index's key another type.

A rename still goes by the text, which cannot tell two overloads of one schema apart. So renaming or moving one of two that a
single definition calls is refused. Definitions that were stored earlier keep their text, and must be made again if they
call two functions of one name.

## Test
`crates/server/tests/scripts/stored_meaning.sql`, whose answers are PostgreSQL's, and the schedules about calls and overloads in
`crates/server/tests/schedules/stored_sql.txt`.
