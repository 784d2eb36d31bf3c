# Who owns a slot's pending move

**Decision.** The move that `pg_logical_slot_get_changes` or `pg_replication_slot_advance` asks for belongs to the queries that are giving out
its rows. It is *due* when they have all ended. Commits store what is due, and a client's errors and rollbacks forget it (`replication/moves.rs`).

Moves used to be the session's. So any statement stored them and any rollback forgot them, whoever had made them: W2000, W2001, W2200, W2201 and W2204.

Every portal, cursor and routine's loop reads through one type, `Stream`. A stream takes a token for the moves that are made while it runs, in nested
functions too, and drops it at its end or when it is closed. No list of the ways to close a portal is needed, and savepoints no longer know of moves.

| Case | Outcome | Why |
|---|---|---|
| A portal is suspended at its last row | Stored | Drivers that want one row never ask for a second. A portal with a move reads one row ahead to find out |
| The client closes or replaces it earlier | Stored | As in PostgreSQL, and as with `LIMIT` |
| An error or a rollback closes it earlier | Forgotten | Its statement has not succeeded |
| A second call succeeds behind an open one | Shares the first one's fate | A slot has one position, so storing it would skip the first's changes |
| A routine commits inside its loop | Stored when the loop ends, if it committed after its last row and has not written since. Otherwise with the next commit | A failure then repeats changes, and loses none |

**Dropped:** giving the move to the client's statement. A procedure that drains a slot for days would never have stored one.
