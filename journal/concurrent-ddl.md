# DDL claims what it touches, and starts again after a conflict

**Decision.** There is no lock on the whole catalog any more. A change claims its object, its names and all that it
refers to. If a conflicting change has committed since its statement began, the statement is undone and run again.

**Problem.** `BEGIN; DROP TABLE IF EXISTS nothing` by any role blocked all DDL, `ALTER ROLE … NOLOGIN` included. Each
commit of DDL, a temporary table's too, had the whole catalog decoded again: at 3,000 tables the next point read
took 35 ms, against 0.3. Every session then planned every statement again.

**Options.**

1. *Take the one lock later,* at the first write. A temporary table in an open transaction would still block all.
2. *A catalog of its own for temporary objects.* It does nothing for permanent tables, and every look-up, dependency
   and system view would have two catalogs to consult.
3. *PostgreSQL's way:* each kind of statement locks a name, looks it up again, and locks what it depends on. That is
   a rule for each of some thirty kinds to get right.
4. *Derive the locks from the change.* All DDL ends in saving or erasing an object, so its old and new versions say
   what to claim. The same function, applied to what others have committed, says whether the statement is stale.

**Choice: 4.** No statement had to learn anything, but for the concurrent index build, which spans transactions. The
price is wasted work after a conflict. Statements claim their table before they read its rows, so that is rare.

Oids now come from a counter in memory, which each commit of DDL stores. A transaction's catalog is its own objects
over the newest committed one. Loading compares each object's bytes with those in memory and decodes what differs.
That still reads the whole tree, but needs no log of changes that could disagree with it.

**What went wrong on the way.**

- With the lock gone, `ALTER TABLE … ADD x e` could wait for a writer that then committed the type `e`, and fail for
  want of it. Generated schedules found that in the first thousand. A statement that has waited now starts again.
- Every statement copied the catalog, and dropping and copying those maps led the writer's profile while 200 sessions
  made temporary objects. The maps are now persistent (`imbl`).
- Refusing superusers the temporary functions of other sessions, so that their plans need not watch those, also refused
  stored SQL, which is bound as a superuser.

**Measured** with a `quick` build on a busy 32-core machine, one run each. With 3,000 relations, the first point read
after DDL took 1.5 to 1.9 ms. 200 sessions that each made a temporary function and table in every transaction
committed 3,570 a second, against 860 before the maps were persistent. Beside them, 20,000 payments a second had a p99
of 21 ms; alone, in two runs, 15 and 82 ms. So the machine's noise hid any effect.

**Since then** temporary objects have [left the shared catalog](temporary-overlays.md), and DDL
[outdates only the plans that it affects](plan-dependencies.md).
