# W316: an overload broke a stored `regproc`, and two refusals had wrong codes

## How it showed
After a second `f` was made, a view or a default with `'f'::regproc` failed with `42725`, and so did every insert that used the default.
Retyping a column under an index that passes the whole row to a function failed with `42883`, and `RENAME ATTRIBUTE` with `42809`.

## Cause
The literal is kept as text and read again at each use, and the guard of stored SQL did not run when a name gained an overload. The other two
were never supported, and failed at whatever step first noticed.

## Fix
The guard now binds the texts whose literals may hold an overloaded name. All three are refused with `0A000`.

## Cost
PostgreSQL allows all three. No column can be retyped under any index on the whole row. Making an overload goes through the catalog once.

## Test
The schedules "an overload does not break a stored regproc" and "what cannot follow a row type's change says so" in
`crates/server/tests/schedules/stored_sql_under_ddl.txt`.
