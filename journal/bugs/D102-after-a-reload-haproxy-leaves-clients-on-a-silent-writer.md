# D102: after `systemctl reload haproxy`, open connections stay on a silent writer

Found by a model testing what the deployment assumes.

## How it showed
**Promise:** docs/operations.md: HAProxy "closes a writer's connections after about a second of failed checks". P183. **Needs:** an operator's step, and later an ordinary fault. The documents say `restart` for the set-up, and do not warn of a reload.
**Shows:** a client connects through the shipped file. HAProxy is reloaded with the same file (SIGUSR2 to its master, as the unit does). The writer is then paused, and a replica takes over. A new connection commits, but the old one's `INSERT` gets neither an answer nor a close in 70 s (2 of 2 in which the paused writer was checked to be alive at the end; one run without that check was closed after 15 s).
**Control:** no reload. The connection is closed after 3.5 s (with plain HTTP checks, as nodes on loopback need).

## Cause
deploy/haproxy.cfg relies on `on-marked-down shutdown-sessions`. After a reload the old process keeps its connections, but has stopped its backends and their checks: only the new process logs the writer as down. The file has no `hard-stop-after`, so a pool's connections stay in the old process for as long as they live, and only `timeout server 24h` ends the wait. The replicas' backend relies on the same.

## Fix
`hard-stop-after 3s`: the old process closes its connections, so every client is behind one that checks. A reload now costs clients a reconnection, as a restart does.

## Test
`readers_stay_together_when_a_replica_returns_and_leave_a_proxy_that_is_replaced`, in `crates/ledgerline/tests/cluster/haproxy.rs`.
