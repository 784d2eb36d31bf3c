# The mends of grouping, enums and routines' catalogs

A model read the fixes of W2903, W6001, W3301, S34, W5400, W5200 and W5103. It sent the same SQL to the mended build, to the build before, and to PostgreSQL 15. Both clusters began as volumes of 0.2.0.

## Finds
| Id | Kind | What goes wrong | From a fix |
|---|---|---|---|
| W6801 | wrong | After a wait in a `FOR`, a `FETCH` or a caught statement, a routine stores the label that lost its name | No: W6001's left it |
| W6802 | wrong | A restored dump of a 0.2.0 definition with a starred subquery gives other JSON keys, or lacks the view | For routines, W5200's |
| W6800 | promise | Stored views and bodies that mix `a` and `a COLLATE "C"` over grouping sets fail after the upgrade | W5103's |
| W6803 | promise | Another session's temporary function fails a serializable load's commit | W3301's |

## What held
- 132 queries with `COLLATE` or starred subqueries, run directly, as new views and as new bound bodies. None that PostgreSQL accepts got worse, and the new definitions printed and restored with the same answers.
- 178 statements with a volatile guard, over tables, views, partitions and joins. Each change was from an error to the right rows.
- About 160 uses of held values. None showed a replaced field.
- Six ways to call a built-in beside a new overload all got `40001`. Four serializable loads that read nothing committed after 160 MB of other inserts.
- Ten schedules of `ALTER TYPE` beside staging tables lost no label and had no deadlock.

## Costs that were seen
- `r IS NULL`, `cardinality(r.parts)` and copying a `record` now get `0A000` once a nested field is replaced. They had the right answers before. `docs/types.md` allows it.
- Beside staging transactions of 1.5 s that overlap without end, `ADD VALUE` took 7.5 s, where it took 1.4 s. It takes as long beside such writers.
- A function of the same name in a schema outside the search path fails a serializable writer. So does a domain of that name, if the writer has read.

## The change to `replaced_fields.txt`
It is as strict as before. No statement was removed, and three expect another exact error, `0A000` for `42804`, which comes before anything is stored. Five cases are new.
Those three now stop in the binder, so they no longer test that storing compares the fields' ids. `changing_types.txt` expects `42804` only for a dropped field. This was judged by reading, with no altered build.

## Leads
- Routines that catch up with DDL on a replica, or across a failover.
- A stable function that waits, and a label that is read in the same expression as the wait.
- A volatile guard in the `ON` of an outer join still gave `22P02` for a one-table equality, as before.
- `(r.total).to_json` gets `42703` in a routine, where PostgreSQL calls the function.
