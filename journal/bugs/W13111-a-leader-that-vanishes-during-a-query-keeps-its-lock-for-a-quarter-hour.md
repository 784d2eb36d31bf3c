# A client that vanishes during a query keeps its session's advisory lock for a quarter of an hour

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 109, 138 and the runbook's table: such a client "may be silent for 75 s". K286 admits more only for a client that had stopped reading.
- **Steps:** a client holds a session's advisory lock, and its machine vanishes while a query is under way, such as the heartbeat that `connecting.md` asks for. One such client is direct, and one is behind a gateway.
- **Seen:** no successor has either lock after 150 s. In one longer run both got it after 945 s.
- **Control:** the machines vanish between queries, and both locks pass after 77 s. **How often:** 3 of 3.
- **Cause:** `tune` in `host/src/real/client_socket.rs` sets only a keepalive, which does not run while a reply is unacknowledged. Only links get `limit_silence`.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13111-a-leader-that-vanishes-during-a-query-keeps-its-lock-for-a-quarter-hour.py) is expected to fail.
