# Whose rights a table's code runs with

**Decision.** Whenever one role's statement has to run another role's stored code in order to maintain a
table, that code runs as the table's owner, in PostgreSQL's security-restricted operation. One function,
`Context::as_owner`, does the switch. SQL that was bound when it was stored is never bound on a session's
search path again. [`docs/security.md`](../docs/operate/security.md) has the rules as they stand.

## The problem

A role that owned a materialized view could become superuser. `REFRESH` did run the view's query as its
owner, but the query could insert into a table with a deferred trigger, and that fired at the commit as
the superuser who had refreshed. PostgreSQL mended the same bug in 2020, as CVE-2020-25695. We had copied
its change of role, and not the restrictions that it had added around that since 2009. A `SET` outlived
the refresh too, and rewrites and cascades did not change roles at all.

The generated statements missed all of this, because they run as one superuser.

## The options

These were weighed by argument. Nothing was timed.

1. *Run what the code deferred before switching back.* That closes the one attack and breaks no
   statement. But it accepts what PostgreSQL refuses, and settings and temporary tables would each need
   a remedy of their own.
2. *Copy PostgreSQL exactly.* There a rewrite builds indexes as the owner, and evaluates checks and
   generated columns as the caller. Our tables are stored in key order, so adding or dropping a primary
   key and `REINDEX` rewrite them too, and would run checks as the caller where PostgreSQL runs none.
3. *PostgreSQL's restrictions, around all of a table's stored code.* This is what we chose. It differs
   only if a check depends on who runs it.

A rewrite mixes two roles' code: `USING` and a new column's default are the caller's. So it computes
those for a batch of rows, and then inserts the batch as the owner.

A foreign key's action changes roles and is not restricted, as in PostgreSQL, because a cascade must be
able to defer a check. Its `AFTER` triggers still fire as the caller, so `REFERENCES` lets a role run code
as whoever changes the parent. Running them as the child's owner would close that, but an audit trigger
would then record another `current_user` than in PostgreSQL 15. We kept its answer and wrote the risk down.

For `security_barrier`, treating the view as `OFFSET 0` would have been one line, and every look-up through
it would have read the whole table. Instead plain comparisons pass the barrier and nothing else does.

## What the advisories and the reading found

We wrote a script for each family of PostgreSQL's advisories, and one that tries every statement as a role
without the right to it, and recorded PostgreSQL's answers. The advisories about memory, encodings and
cached plans found only one wrong SQLSTATE. The serious faults were these.

| Fault | Cause |
|---|---|
| A caller kept a `SECURITY DEFINER` function's privileges | An error in restoring the function's `SET` clause returned before the role was resolved again. A caller could force it by using up its 1,000 custom settings |
| A caller's own `lower(varchar)` ran inside a definer's `RETURN lower(x)` | Stored SQL qualifies users' names and leaves built-in ones bare. Views were bound without a search path, but unquoted bodies, materialized views and `VALIDATE CONSTRAINT` were not |
| `UPDATE t … FROM lower(t.secret) x, other RETURNING x` needed no `SELECT` | Only the last item of `FROM` was checked for references to the target |
| Two objects got one oid | An index's function ran a statement, which read the catalog again and lost the oids that had been taken and not yet saved |
| A function could drop the table that was being indexed | DDL saves its copy of the definition after users' code has run. Such code may no longer change existing objects |
| One role could stop all DDL for good | Cleaning up its temporary function dropped a primary key, and the rewrite ran a check that failed. That came before every DDL statement, `DROP TABLE` included |

## Wrong guesses

We expected the advisories themselves to find the most. They mainly showed where to read: none of the six
faults above is an advisory's own attack. The shared oid was found by accident, when a test of something
else lost an index.

We also believed that PostgreSQL 15 lets the holder of `ADMIN OPTION` use `ALTER GROUP … ADD USER`, and
allowed it. Its recorded output said otherwise.
