# A10: a statement runs on, with its locks, after a client that had pipelined over 64 kB has closed its connection

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** sql-differences § Sessions and failovers: "Its statement ends within about 2 s" (P179). **Needs:** plain use.
**Shows:** A client locks a row, pipelines `pg_sleep(600)` and 1,500 short requests, and closes. The server's socket is in `CLOSE-WAIT`. Expected: the lock is free after 2 s. Got: it is still held after 10 s. 3 of 3. **Control:** 100 short requests.

## Cause
`Socket::has_ended` in `crates/server/src/socket.rs` looks for the end by reading ahead, and gives up at `MAX_READ_AHEAD`. It does not ask the socket whether its peer has closed.

## Fix
None yet.

## Test
`checks/known-bugs/A10-statement-of-a-closed-pipeline-runs-on.py`, which is expected to fail.
