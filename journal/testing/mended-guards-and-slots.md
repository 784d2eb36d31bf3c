# Testing the fixes of guards, descriptions and slots

The fixes were those of Z3, Z4, N113, Y22, Y23, W2202, S19, C110, C113, Z9, W1311, L5, L8, L20 and X101. Real clusters were compared with PostgreSQL 15 and with 0.2.0.

## Finds
Each takes only plain SQL, and shows every time. The entries in `journal/bugs` have the causes.

| Id | What goes wrong | In 0.2.0 | Now |
|---|---|---|---|
| W2904 | A condition that is copied into a join's key fails ahead of its own guard | No | Mended |
| W2900 | After a call, a cheap condition comes last: new errors, and a call for every row | No | Mended |
| W2902 | A write is refused before a volatile condition that has no effect | No | Mended |
| W2901 | An `OR` or a partial index is not used after a guard | No | Mended |
| W2903 | `EXISTS` or a volatile call guards no key or call | Yes | Open |
| N108 | A headline ends one separator early, in 2 of 4,300 generated calls | Yes | Mended: none of 9,363 |

N108's rank is rightly called a difference that PostgreSQL's manual allows. Its headlines were no choice of another fragment.
The test of X101 could not pass, and now has a description that stays long.

## What held
- 5,075 generated queries and writes on the fixes, and some 12,000 while they were mended, gave no wrong row, and made the same writing calls as 0.2.0. They crossed guards with joins, views, policies,
  partitions, `FOR UPDATE`, functions that write and `ANALYZE`. About 2% still fail where PostgreSQL answers, as on 0.2.0: mostly W2903, and guards inside the arms of an `OR`.
- 36 queries on nine barrier views quoted no hidden row, nor did four kinds of failed cascade. 23 assignments, most of them partial, needed PostgreSQL's privileges.
- 1,480 random `COPY` inputs in other encodings were stored or refused as in PostgreSQL.
- Slots that 0.2.0 made went through an upgrade by restart and five failovers under load. A PostgreSQL subscriber and `pg_recvlogical` got all 24,972 rows. So did, each once, two consumers
  that restarted 179 times at a commit's end, just after it, or at a keepalive's position.
- 15 mixes of increments, DDL and isolation levels stored and streamed the right sums. The reproducers of L5 and L20 pass.

## Costs that stay
- Above `READ COMMITTED`, DDL on a captured table gets `40001` if another transaction has incremented a row that this one incremented too.
- `pay(id) AND pg_try_advisory_lock(id)` is refused.
- A volatile built-in keeps its written place, so `is_large(ref) AND length(ref) + random() < 2` calls `is_large` for every row.
- A barrier view that mentions a `NOT MATERIALIZED` query twice takes no condition inside.

## Leads
- Not tried: a rolling upgrade, and rechecks after a wait for a row.
- The array of a type with a name of 63 bytes has one of 64.
- `has_column_privilege` of an index is null.
- `RETURNING` through a view describes a computed column as of no table.
