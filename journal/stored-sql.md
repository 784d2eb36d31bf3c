# How the catalog keeps views, defaults and checks

**Decision.** The catalog keeps views, defaults and checks as SQL text. Names are qualified when the text is stored,
and DDL rewrites it to keep its meaning.

**Problem.** They must keep their meaning when a table, column, function or schema is renamed, when
a column is added, and whatever the reader's `search_path` is; and `pg_dump` must get them back as
SQL. This was decided by argument, before the binder existed. Nothing here was measured.

**Options.**
1. *The bound tree, as PostgreSQL does.* Renames are free. But the binder's types become a disk
   format, so a change to the planner's input is a change to the volume, and it needs a printer for
   every kind of node.
2. *The text as written, bound on each use.* Simple and wrong: a rename breaks a view, `*` grows, and
   the reader's `search_path` decides which table is read with the owner's rights.
3. *Text that DDL keeps valid.* Names are qualified when it is stored, and rewritten on a rename. A
   view's source that has changed shape is replaced by a subquery with its old name and columns.

**Choice: 3.** The disk format is SQL, and the binder knows nothing of history. The price: definitions
are printed without PostgreSQL's implicit casts; which columns a view reads is judged by spelling, so
a `DROP COLUMN` may ask for `CASCADE` where PostgreSQL would not; and renaming an enum label that
stored SQL spells out is refused.

**A wrong start.** The first plan gave every statement the newest catalog, as PostgreSQL does. Here
an index built after a REPEATABLE READ snapshot is an empty tree in that snapshot, so a scan of it
would have found nothing. A statement now uses the catalog that is in its snapshot.

**Later: checks and indexes are bound and written back.** `ALTER COLUMN … TYPE` had to be refused
under most checks, `amount > 0` among them, because the text would have been read with other casts.
A printer for the commonest kinds of bound expression (`bind/deparse.rs`) now writes the casts in at
that moment, and serves `pg_get_constraintdef` too. The disk format is still SQL. Text had one more
hole: a new overload took over the calls of old views and checks. They now see only the functions
that they named when they were stored.

**Later still: choices are recorded by location.** Rewriting by spelling gave [wrong answers](bugs/Q4-stored-sql-calls-another-function.md).
The binder now says what each call, qualifier and literal meant where it stood, and the text is bound again before it is stored.

## What is kept for definitions from before 0.1.0
Release 0.1.0 read some stored SQL by older rules, though it stored none such itself. A volume of
0.1.0 may carry those definitions along, and nothing in the catalog tells them from others. An older
rule was deleted only if its definitions then fail with an error. This was decided by argument, and
by the bugs below.

| Older rule | Without it | Decision |
|---|---|---|
| A view may have a set-returning function in `BETWEEN` | Reading it fails with `42804` | Deleted |
| A view may read a whole row whose columns are all grouping keys | Reading it fails with `42803` | Deleted |
| A stored `NULLIF` of a date and a timestamp is a timestamp | `nullif(d, at) - since` is an integer where the index holds intervals, so a unique index [admits duplicates](bugs/W383-stored-nullif-changed-its-meaning.md) | Kept, and so is the refusal to store a new one |
| Such a `NULLIF` is refused under an immutable function | [The same](bugs/W461-nullif-in-an-indexed-function.md), also [through other functions](bugs/W462-an-index-that-reaches-a-nullif-indirectly.md) and `EXECUTE` | Kept |
| A column under a join's aliases cannot be dropped, even if the view lacks the dependency | The aliases shift, and the view reads other columns | Kept. It refuses nothing that is valid |

The two rules for `NULLIF` refuse valid SQL, which is a real cost. But a duplicate could come with the
first write after an upgrade, before anyone has run `verify`, so a step in the changelog would be no
guard. `verify` now names each such definition of a table or a view. It does not examine routines,
and cannot know what one will `EXECUTE`. The rules can go once the catalog records which meaning a
text has, or stores bound expressions. Either needs a new version of the catalog.
