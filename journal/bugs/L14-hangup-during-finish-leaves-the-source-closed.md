# L14: a hangup during `--finish` leaves the source closed, and `--abort` does not open it

Found by a model testing imports and change streams.

## How it showed
**Promise:** docs/replication.md, "If it fails or is interrupted, it opens the source again". **Needs:** an ordinary fault.
**Shows:** The operator's ssh session ends during the pause (SIGHUP). The source stays read-only with `CONNECTION LIMIT 0`. `--abort` then succeeds, and the source's clients still get "too many connections" (2 of 2). **Control:** SIGINT.

## Cause
`Signals::watch` in `crates/ledgerline/src/node/mod.rs` takes only SIGINT and SIGTERM, and `Import::clean_up` does not look at the source's state.

## Fix
SIGHUP, unless it is ignored, and SIGQUIT interrupt the command as SIGINT does, and printing to a terminal that has gone no longer ends it. For SIGKILL or a lost machine, the transaction that closes the source also records its former state in the comment of the import's publication (`import/record.rs`). The next call opens the source from that, unless the record says that the move was done. By the same record `--abort` knows to drop the way back of a `--finish` that failed, and to keep that of one that moved.

## Test
`the_source_is_as_it_was_after_a_hangup_or_after_a_kill_and_an_abort` and `abort_drops_the_way_back_of_a_finish_that_failed_and_keeps_that_of_one_that_moved`, in `crates/ledgerline/tests/cluster/replication/import_finish.rs`.
