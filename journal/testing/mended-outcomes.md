# Retest of commits' outcomes (stopped early, at a new wrong answer)
All four are new: each is BROKEN on the new binary, ok with --control, and ok on 0.2.0. Each showed in both runs (comparison and script).
Paths are in crates/sql/src/session.

## W2000: a routine gets a slot's changes again (wrong answer; plain use)
Promise: docs/replication.md, the slot moves once the statement has succeeded and committed.
`FOR r IN get_changes LOOP ... ROLLBACK or COMMIT`, or a FETCH in an exception block, with a bad first change. Every CALL succeeds and the slot stays.
Three calls store 1,1,1,2,2,2; PostgreSQL and 0.2.0 store 1,2. Control: the bad change is the second.
Cause: transaction.rs, `roll_back` and the return to a savepoint (`moves.return_to`) forget the move, though the rows outlive the rollback
in a loop, a cursor or a variable. A handler that files a failed batch from a variable gets it again at each call too.
Idea, untested: forget moves only when the client's statement fails or DDL is repeated.

## W2001: ROLLBACK moves a slot back (wrong answer; plain use of asyncpg)
Promise: docs/replication.md, "A later ROLLBACK does not move it back". BEGIN, fetchval(get_changes or advance), ROLLBACK. Control: fetch.
Cause: requests.rs, `execute` stores no move for Tag::Suspended, and `roll_back` drops it. The string `SELECT get_changes; ROLLBACK` does likewise.

## W2002: a cancel or timeout long after a commit ends the connection with 08007 (availability; kin of C104)
Promise: docs/sql.md, Retrying. `COMMIT; v := slow()`. Control: PERFORM. Cause: outcome.rs, `note_work` is not called for PL/pgSQL's simple expressions.
0.2.0 gave 57014 for all 5 cancels and 3 of 5 timeouts; now all 10 give 08007.

## W2003: a finished call's timeout strikes the next statement (spurious error; minor)
Execute + Flush, a routine that ends in its grace, then a pause. The next statement, or a bare Sync, gets 57014. Control: no pause.
Cause: outcome.rs, `raise_overdue` raises it while idle, so `forget_put_off_timeout` finds nothing. 0.2.0 times out the call itself.

## Also seen (scratch/d.py, output in scratch/first; no script)
- Rest of A2, in 0.2.0 too: suspend a portal on get_changes, run another statement, resume into an error. The slot has moved (`portal-other`).
- New, minor: Describe of a portal after its Execute of VACUUM or CONCURRENTLY DDL gives 34000. 0.2.0 answers, as PostgreSQL 18 does for most.

## Second reading
- held_replies.rs: as strict. Two exact expectations go from 40001 to 57P01, and nothing else changes.
- promises.md: true. Six cases (string, DO, pipeline; error, cancel) agree on PostgreSQL 15, 0.2.0 and the new build (scratch/e.py).

## Held, and leads
About 170 cases compared with 0.2.0 and PostgreSQL 18 showed no other regression.
Read only, never run: N143, A1, A3, A6, A7, C101, C103, L16, and G5's and C106's own cases. No failover, storage stall or load.
Lead: DDL that holds an exclusive lock while it shares the slow pool with long statements.
