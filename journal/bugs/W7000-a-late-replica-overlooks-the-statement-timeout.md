# W7000: a late replica overlooks `statement_timeout`

Found by the server's suite, where `a_snapshot_on_a_late_replica_waits_for_the_writer_and_reads_nothing_meanwhile` took 11 s and failed in four runs of five.

## How it showed
A `REPEATABLE READ` query on a replica whose writer was silent waited ten seconds, though its timeout was 1.5.

## Cause
[W6000](W6000-a-failover-ends-a-report-that-is-one-request.md)'s fix waits wherever a statement takes a snapshot. After the request's own wait had timed out it waited again, while the statement was compiled.
The deadline has no timer then.

## Fix
A request that has given up its wait does not begin another, and the wait in the middle of a request is limited by the timeout too.

## Test
That test, which now requires `57014`. It took any error of class 57, so the bug failed it only when the other session's ten seconds ran out first.
