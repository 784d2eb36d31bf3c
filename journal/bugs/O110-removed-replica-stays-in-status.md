# O110: a replica that is removed under a slow reader registers again, and the cluster stays degraded

Found by a model testing the operator's tools.

## How it showed
**Promise:** `docs/cli.md`: `remove` "takes any node out for good". **Needs:** plain use.
**Shows:** a client is slow to read a large `COPY` from db-3. `remove db-3` succeeds, the process ends, and it is deleted from the file. `status` goes on saying "Database down: db-3", `status --wait 20` fails, and `dsn` lists it (2 of 2). By reading, such an entry also keeps a rolling upgrade from finishing. **Control:** an idle replica.

## Cause
`remove` in `crates/ledgerline/src/commands/admin.rs` deletes the key once `Stop` is answered. The node takes up to 3 s to close, and `watch_store` in `crates/volume/src/reach.rs` registers it each second meanwhile.

## Fix
`remove` deletes the registration only once the process has ended, as for O103.

## Test
`a_silent_node_is_removed_only_once_it_has_stopped`, in `crates/ledgerline/tests/cluster/slips.rs`.
