# T16: a concurrent index build never started beside overlapping transactions

## How it showed
Eight workers wrote to a small table in transactions of two to four seconds. `CREATE INDEX CONCURRENTLY` had not ended
after 90 s.

## Cause
Writers began to add entries as soon as the index was in the catalog. A statement that had been planned earlier could
then change such a row and leave the entry behind, so the build threw the first tree away at a moment when nobody was
writing the table. It waited at most half a second for that moment, which never came.

## Fix
The build no longer needs such a moment. At first writers only delete the index's entries, so there is none for an older
statement to leave behind. When the transactions that were writing at that point have ended, writers are told to add
entries too. When those that were writing then have ended, the old rows are entered. Each wait is for a fixed set of
transactions, which `Transaction::rivals` gives. Waiting ever longer for the whole table would have been simpler, but
would keep writers out for as long as the longest transaction.

## Cost
The catalog has a new field, `deletes_only`, which is stored only for an index whose build has not passed its first
step. An older build cannot read such a catalog. There are two waits where there was one, and a unique index refuses no
duplicates during the first.

## Test
`concurrent_ddl::a_concurrent_build_ends_though_the_table_always_has_a_writer`. The schedule
`older-statement-leaves-no-entry-behind` guards the first step.
