# W305, W306: a bound body or a view read another column after `ALTER TABLE`

## How it showed
W305: a function with `RETURN p.net`, where `p` is a table's row, returned another column once `net` had been renamed and a new `net` added.
So did a body that read the table through a function, where a new column could also take the place of an outer query's, and `*` grew.
Renaming a function broke a body that qualified a parameter by the function's name.

W306: a view over `(t JOIN u ON …) AS j(a, b, c)` showed the neighbouring column once `t` had gained or lost one. A view over
`f() WITH ORDINALITY AS k(a, n)` showed a new column in place of the ordinality, and the whole row of a join with an alias grew.

## Cause
The guard that binds stored SQL again after DDL skipped routines' bodies. They had a test of their own, which went by spelling and knew only
the tables that the text named. For a view the guard ignored columns, and relied on the rewriting, which knew of aliases by position only
when they stood directly on a table.

## Fix
The binder notes where each column of a relation or a function in `FROM` comes from (`Choices::traced_reads`). The guard compares that for
bodies, and for views as far as it concerns functions. A join's aliases count as aliases on its tables, so a new column is hidden from the view.

## Cost
Such DDL is refused with `0A000`, where PostgreSQL follows it. DDL that leaves the meaning alone goes on. `ALTER TABLE` binds the bodies that
may be affected twice.

## Test
Six schedules in `crates/server/tests/schedules/stored_sql_under_ddl.txt`, whose names begin with "a bound body keeps" and "a view keeps".
