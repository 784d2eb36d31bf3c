# `declare-lost --config` takes a paused node whose queue of connections is full for a dead one

Found by a model that tried the admitted bugs on real processes.

## How it showed
After 4,097 abandoned connections to a paused node's HTTP port, `declare-lost --config` accepts it. With `--dir` it refuses. It needs: a full queue of connections.

## Cause
`is_held` in `commands/running.rs` takes a timeout for no process.

## Fix
A timeout now decides nothing. The command asks the node's own port next, and if that is silent too, port zero of the same machine, on which nothing can listen.
A machine that refuses that connection is up, and would have refused a dead node's ports as well. So the node counts as running.

Taking every timeout for a process was not possible, since a machine that is off is silent too, and is what the command is for. A paused node with both queues full, behind a firewall that drops all other ports,
looks just like that. It is then a node on a machine that cannot be reached, which the operator's word covers. The cost is four more seconds for such a machine.

## Test
`a_paused_process_is_found_although_its_queues_of_connections_are_full`, in `crates/ledgerline/src/commands/running.rs`. The finder's script failed on the old code, and passes.
