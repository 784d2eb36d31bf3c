# C102: a client that dies in a batch or a `COPY` keeps its locks for as long as its statement waits

Found by a model testing clients and drivers.

## How it showed
**Promise:** sql-differences: "A client closes its connection: its statement ends within about 2 s" (P179). **Needs:** an ordinary fault.
**Shows:** A client has locked a row. Its batch of 3,000 updates, or its `COPY` of 3,000 rows, waits for another session's lock, and it closes its connection. Expected: its row is free in 2 s. Got: another payer still times out after 10 s (`55P03`). 3 of 3 for each. **Control:** 30 statements or rows.

## Cause
`Socket::has_ended` in `crates/server/src/socket.rs` looks for the end of the stream behind at most `MAX_READ_AHEAD`, 64 kB. `POLLRDHUP` would see further, though not behind a full socket buffer.

## Fix
As A10.

## Test
`a_closed_connection_is_noticed_behind_any_amount_of_requests`, and `a_client_that_is_probed_behind_its_requests_gets_all_its_replies`.
