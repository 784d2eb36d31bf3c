# The mends of `--finish` and the way back

A model that had not written them tested the mends of L9 to L15, L17, L18, L21, L22, Y17, W1701, W1704, W2700, N130 and N131, with PostgreSQL 15 and 18 as sources. Each find showed on both, and its entry in `journal/bugs` has its cause. The promises are those of `docs/replication.md`.

| Id | Kind | What went wrong | Control | In 0.2.0 | State |
|---|---|---|---|---|---|
| W3400 | Used keys given again | The way back set a restarted sequence back to an updated row's key | A sequence that has been drawn from | No | Mended |
| W3401 | Failed inserts | The way back used a sequence up for an old row that was updated | No row beyond the sequence | No | Mended, for 1,000 such rows of a column |
| W3402 | Rights and rules lost | `--finish` missed a view's options, changed types, and second checks and unique indexes | The same DDL on both sides | Yes | Mended |
| W3403 | Rights | The statement that opens the source ran the database owner's function as a superuser | No such function | No | Mended |
| W3404 | Refusal | A read-only database with a materialized view could not finish | No view | No | Mended |
| W3405 | Refusal | A materialized view with an array of a `NOT NULL` domain's nulls cannot finish | The domain allows nulls | No | Open |

## What held
- An ordinary role that owns the database could set or store neither new setting, in 12 ways each. `RESET ALL` left the mark. It could not use or drop the source's schema.
- About 30 other sources moved from each version: 13 types of partition key, a remade `public`, odd names of roles, grantors, default privileges, extensions, policies, routines, views of many types, and DDL on both sides.
- `disable_on_error` stopped exactly at each of two conflicts. A `TRUNCATE` stopped for a partition that only the subscriber has. A default's function gained no right and no excuse from a check. A stored time zone reached the copy and the stream.
- Imports begun by 0.2.0 finished, one on its own writer. One with a view was refused until the upgrade, and one whose database's owner 0.2.0 had left out was refused with the list.

## Tests and promises
`a_finish_that_fails_or_is_interrupted…` is as strict as before: it still fails while setting a sequence within the pause, with the same assertions.

## Not tried, and leads
- Failovers and load during `--finish`, beyond the suite's. L9, L10, L14, L15, L21, L22, W1701, W1704 and W2700 were mostly read, and `stop_lsn` was only read.
- Two databases that finish at once with `--way-back` can choose the same slot. One then fails in the pause and opens its source (seen twice).
- A role's `pg_stat_statements.track = all` in the database is refused at the start. 0.2.0 moved that source.
- Ledgerline's errors in copying a view are printed as the source's.
- A time zone that is only in `postgresql.conf`, grants of `MAINTAIN`, and W2701 were not worked on.
