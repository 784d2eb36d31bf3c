# M12: DDL changed what stored SQL means

## How it showed
- A rename missed `(new).a`, so after two columns had swapped names a trigger watched the wrong one.
- After a column under a check was renamed to `"system_user"`, no row could be written.
- A new column with its table's name took the place of the whole row in a check.
- `ADD COLUMN` broke a view with `ROW(…)::t`.
- A view with `'st'::regtype` or `'fn'::regproc` failed after a rename, or meant whatever took the old name.

## Cause
Stored SQL is text, which DDL rewrites by spelling, and nothing looked at the result. Apart from that, names were quoted by
PostgreSQL 15's key words, and our parser is a later version's, which also reserves `system_user`.

## Fix
`sql/src/ddl/definition/meaning.rs` runs after the texts have been rewritten. It binds each text that the statement may have touched twice: the
old one in the old catalog, and the new one in the new. Both must take the same fields, and their literals must name the same objects. An
expression must also read the same columns, and a query must have outputs of the same types. Otherwise the DDL is refused with `0A000`,
where PostgreSQL would follow the change. A text that was broken before does not stand in the way.

`system_user` is now quoted, also by `quote_ident` and `format`, whose results this parser must read.

`ROW(new.*)` in a trigger's condition took in a column that was added later, and did not keep one from being dropped. Such a star is
now written out when any expression is stored (`expand_stars` in `ddl/definition/pin.rs`). Where one stays, as in `(new).*` or in a trigger that an
earlier build stored, the guard counts each of its fields as read, and so refuses to add or drop one.

## Cost
DDL that renames something or changes columns binds the definitions that use it twice.

## Test
The schedules about fields, whole rows, reserved names and literals in `crates/server/tests/schedules/stored_sql_under_ddl.txt`,
and `crates/server/tests/scripts/stored_stars.sql`.
