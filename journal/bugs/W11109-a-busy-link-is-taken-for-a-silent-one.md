# A link that is busy with rows is taken for a silent one, and all its sessions fail

Found by a model testing the gateway.

## How it showed
**Kind:** promise. **Promise:** the limits in `gateway.md`, by which a replica's links end for silence, and a session's waiting bytes hold up no other session.

**What it needs.** More than two seconds' worth of results that are queued at once on a slow way from a replica. At 10 Mbit/s, 16 readers that each fetch 300 kB are enough, and at 20 Mbit/s so were 30.
The link is ended while bytes arrive at the full rate. Every reader fails, and a bystander loses its open transaction.

**Shown** 3 times of 3. In the control the same readers fetch one after another.

**Cause.** `Routes::hear` in `crates/gateway/src/routes.rs` resets the count of silence only for a heartbeat. Heartbeats wait behind rows in the link's output and in the node's socket buffer, which can hold megabytes.

## Status
Open, with no attempt at a fix. [Its script](../../checks/known-bugs/W11109-a-busy-link-is-taken-for-a-silent-one.py) is expected to fail.
