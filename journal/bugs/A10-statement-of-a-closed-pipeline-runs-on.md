# A10: a statement runs on, with its locks, after a client that had pipelined over 64 kB has closed its connection

Found by a model testing a record of clients under faults.

## How it showed
**Promise:** sql-differences § Sessions and failovers: "Its statement ends within about 2 s" (P179). **Needs:** plain use.
**Shows:** A client locks a row, pipelines `pg_sleep(600)` and 1,500 short requests, and closes. The server's socket is in `CLOSE-WAIT`. Expected: the lock is free after 2 s. Got: it is still held after 10 s. 3 of 3. **Control:** 100 short requests.

## Cause
`Socket::has_ended` in `crates/server/src/socket.rs` looks for the end by reading ahead, and gives up at `MAX_READ_AHEAD`. It does not ask the socket whether its peer has closed.

## Fix
The end is looked for behind up to 1 MB, which is charged to the client. Beyond that the server sends a `DEBUG` notice, one byte a second. A closed socket answers with a reset, and the next write fails.

`POLLRDHUP` cannot see an end that is still on the client's machine, behind a full window. A `ParameterStatus` would be silent, but not every driver expects one during `COPY`.
Probing at once behind any long statement sent the notice to a healthy `COPY` with a slow check. So a statement that neither sleeps nor waits for a lock gets a minute first.

## Test
`a_closed_connection_is_noticed_behind_any_amount_of_requests`, and `a_client_that_is_probed_behind_its_requests_gets_all_its_replies`.
