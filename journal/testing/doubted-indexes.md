# Testing the fixes of W2850, B7 and W6111

A model read the two changes and tried them on real processes. Each find has a script in `checks/known-bugs/` and an entry in `journal/bugs/`.

## Finds
| Id | Kind | What goes wrong | Brought by these fixes |
|---|---|---|---|
| W6501 | wrong | A restart rebuilds an index in UTC, though the database sets another zone. Rows are missed and duplicates enter | No, by W2850's first fix |
| W6503 | wrong | A replica's dump pairs old rows with a sequence that `setval` set back after a `TRUNCATE` | No |
| W6500 | promise | After an upgrade, a sound unique index whose function needs the `search_path` stops its table's writes until a `REINDEX` | Yes |
| W6504 | promise | Two quick failovers do the same to a volume that was never upgraded | Yes |
| W6505 | hang | A delete of a parent row deadlocks with the rebuild of its child's index for 30 s | Yes |
| W6502 | promise | A `TRUNCATE … RESTART IDENTITY` of any table fails a snapshot's reading of `pg_sequences` | Yes |

An index that is not unique stays in doubt for W6500's cause too, so its searches read the whole table, also after another restart.

## What held
- Never upgraded, with unique, GIN and partitions' expression indexes and a slot: 8 kills and switchovers under load, 3 restarts, and a writable and a read-only restore.
  About 3,400 searches were right, no request took a second, and `verify` passed.
- 48 rounds of making, renaming and dropping databases after a failover, and a first suspect on a volume whose record had lapsed.
- About 30 ways to read a table with an outdated index: on a new replica beside an old writer, on the new writer during the rebuild, and afterwards.
- 9 ways to write a duplicate during the rebuild, among them `COPY`, `MERGE` and `ON CONFLICT`, admitted none. A subscription waited and went on.
- 14 operations on a table whose rebuild had failed: none let a duplicate in.
- An invalid index, materialized views, a partitioned unique index, and a volume of 0.1.0.
- One run of `checks/upgrade/from_release.py`, with 11,041 transfers.

## Leads
- A function that applies `text @@ tsquery` under `SET default_text_search_config` makes no suspect, so its index is not rebuilt. `verify` names it. Seen once.
- B7 does not mend a body that writes `pg_catalog.pg_stat_subscription_stats.*`. Seen once.
- A full disk may keep the record from being written, and even deletes wait for it. Not tried.
- An error that counts as passing, but recurs, would make writes wait and fail for good. Not tried.
- `COPY` into a child locks its parents without waiting for their indexes, which may stall as W6505 does. Not tried.
