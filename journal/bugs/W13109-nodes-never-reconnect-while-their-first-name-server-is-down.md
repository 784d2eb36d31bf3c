# Nodes never reconnect while their first name server is down

Found by a model testing clients and connectors.

## How it showed
- **Promise:** 40, 42 and P6. Addresses may be names, and `deploy/compose/cluster.toml` uses them.
- **Steps:** the first of two name servers stops answering, so each look-up succeeds after the resolver's default 5 s. Three storage nodes restart, one after another.
- **Seen:** none is ever linked again. From the third on nothing commits, for as long as the name server is down, though all nodes run and can be reached by name. Commits resume with the name server.
- **Control:** both name servers answer. **How often:** 3 of 3.
- **Cause:** `connect` in `host/src/real/network.rs` puts the look-up inside `CONNECT_LIMIT`, 4 s, throws late answers away, and keeps no last address. The client of etcd has 3 s, and was not tried.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W13109-nodes-never-reconnect-while-their-first-name-server-is-down.py) is expected to fail.
