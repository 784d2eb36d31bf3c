# N116: `CREATE INDEX CONCURRENTLY` never ends

Found by a model reading the project's records.

## How it showed
`CREATE INDEX CONCURRENTLY` never ends on a table larger than the cache that gains over about 10,000 rows a second, which the customer's does. The figure in `docs/performance.md` is from a run whose payments stopped after 6 s.
Recorded: `journal/left-out-of-0.2.0.md`. Cure: **21b0dc99** ended in 53 s, and was left out as unreviewed and not ported to GIN.

## Cause
As above. It has not been traced further.

## Fix
None yet.

## Test
`checks/known-bugs/N116-a-concurrent-build-never-catches-up.py`, which is expected to fail.
