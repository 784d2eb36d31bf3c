# W3500: An epoch's first change is not in the history

Found by a model testing the fixes of slots. N106's fix caused it, and 0.2.0 does not have it.

## How it showed
After a switchover, the new writer's first batch held a captured commit. `pg_recvlogical --startpos` with the position of that commit's `BEGIN` or first row
was refused, at every retry, as "not in this volume's history". Nothing had been put back. The commit's end, which a PostgreSQL subscriber names, is accepted.

## Cause
That commit starts at the position of the LSN just before the first batch. `check_start` in `crates/sql/src/replication/start.rs` asks about
`start - 1` and `start - 2` only, and `History::is_skipped` is true of both.

## Fix
A start is refused only if its own position is outside the history too.

## Test
`replication::put_back::a_stream_can_start_at_an_epochs_first_change_or_just_past_its_first_commit`.
