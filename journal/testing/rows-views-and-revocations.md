# A try of the fixes for row types, views, sequences and revocations

A model that had not written [the fixes](../rows-views-and-revocations.md) ran the same SQL on PostgreSQL 15 and 18, on commit 24123688 and on the
fixed code. The machine was crowded, and no speed was measured. Four faults were fixed, one of them in part, and one refusal remains. Nobody else has tried those four fixes.

| Tried | Held | Broke |
|---|---|---|
| 86 changes of row types, by 16 routes under unique indexes, checks, generated columns and partition keys, and in harmless migrations | We gave no wrong answer where PostgreSQL gave a right one or an error | [W8351](../bugs/W8351-a-harmless-change-of-a-field-is-refused.md), fixed. [W8353](../bugs/W8353-a-type-cannot-change-before-its-indexed-function.md), open |
| 16 rows in each of 34 places in routines and triggers | No row was cut or padded where PostgreSQL refuses it for its width | [W8352](../bugs/W8352-outputs-refuse-a-field-of-another-type.md), fixed |
| Upserts through 17 kinds of view, over plain, partitioned, triggered and secured tables | Each hidden row gave `55000`, and each shown row PostgreSQL's answer | |
| 13 changes of a sequence under a snapshot. Then `pg_dump` and snapshots on two nodes beside restarts of a sequence, through a switchover and two kills | None of 2,222 reads and 37 dumps was behind its rows. With the kills alone, 24123688 was behind in 973 of 2,653 reads and 44 of 130 dumps | |
| 27 pairs of an open change and a revocation, and two revokers with old snapshots | `REPEATABLE READ` and `SERIALIZABLE` act as `READ COMMITTED` does. A revoker who has since lost the right gets `42501` | [W8350](../bugs/W8350-any-role-ends-a-session-by-a-revocation.md), fixed. `DROP ROLE` waited, and no longer does |
| A row that takes a deleted row's key, after an indexed function was replaced | | [M116](../bugs/M116-deleted-row-is-still-found-by-its-index.md) also returned the deleted row's values. That is fixed, and so is the repeated row while memory lasts |

## What was left alone
- A type that only a quoted body names leaves an index, a check or a generated column outdated. So does a renamed field that a function reads through
  `to_jsonb`, and a new or dropped field under a check or a generated column. PostgreSQL gave the same answers and admitted the same duplicates.
  With `%TYPE` it first seemed to be right, but only in the session that had compiled the function.
- If an `IMMUTABLE` function's unquoted body reads a table, and a check on it no longer holds, that table's columns cannot be retyped. PostgreSQL tests nothing there.
- `REVOKE` on a table waits for open DDL on it, as it did on PostgreSQL 18.
- A revoker with only `ADMIN OPTION`, or only a database's ownership, waits for the role's open change. Any revoker waits for a third role that holds an open `GRANT` to the role.
- A snapshot may show a sequence that has since been altered at its `MAXVALUE`, though values were left, since what was logged ahead had reached it.

## The new tests can fail
Cases from the tests were sent to 24123688. It took 52 of the 80 rows of a wrong width. Each of the six routes to a changed field left 594 faults for `verify`.
All 12 kinds of index with leftover entries gave wrong rows. Its upserts took hidden rows through every view without a check option, and its revocations timed out.
