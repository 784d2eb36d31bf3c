# W4600: a test expected a stopped worker's memory back at once

Found by CI.

## How it showed
`large::savepoints_exception_blocks_and_unique_checks_reach_rows_on_disk` found 5,382,640 bytes charged after its last statement, `ledgerline_verify`. Eight runs of it alone, beside busy loops, passed.

## Cause
The workers' threads belong to the process, so the tests of one binary share them, and `work_goes_on_while_other_sessions_workers_keep_every_thread` fills them on purpose.
A session then gives its workers up and does their pieces itself. Each keeps its charge of 2 MB until a thread drops it. With the threads held so, another node had 118 MB charged after its `verify`, and none once they were free.
That is true accounting, and is bounded by a quarter of the budget. That CI's failure was this is inferred from the amount.

## Fix
Five assertions that follow statements which may have workers now wait for the same number of bytes, with the session still open. A leak fails them as before.

## Test
The end of that test in `crates/server/tests/server/parallel.rs` starves a second node's workers, and sees their memory return.
