# T5 and N9: `REINDEX CONCURRENTLY` beside other DDL

## How it showed
T5: a column was renamed while `REINDEX TABLE CONCURRENTLY` was building one index, and its name was given to another
column. A later index with an expression on that name was then filled from the wrong column and marked valid, so queries
missed rows and a unique index accepted duplicates.

N9: the statement waited for a transaction that made a view on the table, failed with `40001` at `READ COMMITTED`, and
left an invalid index behind.

## Cause
The statement runs as many transactions, and other DDL can commit between them. It copied the definitions of all the
indexes in the first, and used them much later. And once it had committed anything it could not be run again, so a
conflict of claims that other DDL simply repeats was fatal to it.

## Fix
Only oids pass from one transaction to the next. The step that adds an index's twin and the step that swaps their trees
each read the newest catalog, and each is an attempt of its own, which is made again if it has waited for other DDL.
From then on the twin is in the catalog, where a rename rewrites it as it does the original.

## Test
The schedules `rebuild-follows-a-later-index-whose-column-was-renamed`, `rebuild-skips-a-later-index-that-was-dropped`
and `rebuild-outlasts-a-transaction-that-makes-a-view`, in the two files `concurrent_builds.txt`.
