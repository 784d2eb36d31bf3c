# W557: a query that locks rows showed a value from before its wait

## How it showed
`SELECT n, total() FROM jobs ORDER BY 2 FOR UPDATE` waited for a row that another transaction changed. It then showed the new `n` beside the old `total()`, a volatile function that reads the table.
`clock_timestamp()` likewise gave a time before the wait. PostgreSQL computes both again. No release had this.

## Cause
The fix of W555 kept the sorted value of any volatile key that reads no column. But a function can read the row by itself.

## Fix
The sorted value is kept only if the key is just `random()`.

## Cost
Other keys, such as `nextval('q')`, were computed twice as before, which was W556. Its fix has replaced this one.

## Test
"a volatile sort key is computed again for a row that changed during the wait" in `crates/server/tests/schedules/queues.txt`.
