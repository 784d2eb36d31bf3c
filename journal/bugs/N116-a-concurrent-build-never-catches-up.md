# N116: `CREATE INDEX CONCURRENTLY` never ends

Found by a model reading the project's records.

## How it showed
`CREATE INDEX CONCURRENTLY` never ends on a table larger than the cache that gains over about 10,000 rows a second, which the customer's does. The figure in `docs/performance.md` is from a run whose payments stopped after 6 s.
Recorded: `journal/left-out-of-0.2.0.md`. Cure: **21b0dc99** ended in 53 s, and was left out as unreviewed and not ported to GIN.

## Cause
The scan for missing entries looked each suspect up in a random leaf, and mended as it went. So it was slower than the table grew.

## Fix
All faults are found, by a sort and a merge, before any is mended. That is commit 21b0dc99, extended to GIN. [Its entry](../concurrent-builds.md) has the measurements. The sort may use temporary files.

## Test
`a_concurrent_build_leaves_the_rows_that_come_while_it_mends_to_their_writers`, and `a_concurrent_build_beyond_the_cache_reads_no_page_for_a_row_that_has_not_changed`.
